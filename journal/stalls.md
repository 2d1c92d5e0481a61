# Noticing a stall of the I/O thread

A peer has one thread for all its calls and pings. Bugs [3040](bugs/3040-start-with-many-tables.md) and [3042](bugs/3042-spelled-out-zone.md) held it for seconds to minutes, and only stack samples showed why the peers looked frozen.
So a peer should say so, and the tests should fail on it. One false alarm in thousands of tests would be worse than none, and tests crowd the cores, stop processes, and fake or stop the clocks.

| option | why not |
| --- | --- |
| The runtime's hooks around each poll | They need `tokio_unstable`, for every dependency |
| Wrapping each task where it is spawned | It misses the libraries' tasks, among them the one that applies the catalog's log |
| A timer, and the thread's time between its firings | A short one multiplies an idle peer's cost. The shared tick is too coarse. A test that stops the clocks would stop it |
| The hooks for parking | A thread that is busy with many short polls never parks |
| **A watcher that sleeps on the thread's clock of processor time** | Chosen |

These were weighed, and only the last was built (`host::stalls`). The watcher wakes after each 100 ms that the thread has run, so an idle peer pays nothing. It then wakes the runtime's main future, which is polled ahead of the queue.
Steps in which that poll does not come add up to a stall. It reports while the stall lasts, so a poll that never ends is reported too.

- It counts only time outside the kernel, and at most 100 ms for each step. So neither a shortage of memory nor a paused virtual machine can make up a second.
- The runtime looks at its sockets and its main future after at most 16 polls. So 16 long polls in a row count as one, which is just as long as pings wait.
- It does not see a poll that waits for a lock or a disk, and it works only on Linux.

Two dozen statements near the limits of size, on 300,000 rows, set off no report.
