# What a call costs, and what an idle peer does

**The problem.** Among 1,260 peers on one machine, the network's crate, tokio, clocks and allocation took 35 to 40% of all CPU. An idle peer made 3.3 calls a second.
**The decision.** Take out the work that is plainly needless, and otherwise make fewer calls. A call is now a tenth cheaper, and still over three times its floor.

## A call

`cargo run --release --example transport -- 140` calls 140 processes with 400 bytes every 180 ms, and adds up the CPU of both ends. Two cores of a busy virtual machine, two runs each:

| | µs a call |
| --- | --- |
| bare processes with epoll, no TLS (one run) | 30 |
| before | 114, 118 |
| with the changes below | 104, 104 |
| that, with the 260 functions of its profile linked next to each other | 103, 104, against 107, 106 |

The changes were measured only together.

- **One timer for all connections** (`net::ticks`). Each had its own, and its task ran twice more after a call, to find nothing to do.
- **A handler that waits for nothing needs no task.** It is polled once where its request is read. That is left out in a backlog, where a request may be followed by its cancellation:
  a peer that thaws would otherwise do all that was asked of it while it was frozen.
- **No 64 KiB of stack for each read.** A function touches every page of its frame. The large buffer is now used only after a read has filled the small one.
- **`health` needs no quantiles for a prompt peer,** and they are computed less often on crowded cores. Pruning the estimates was 1% of a collapsed machine.

**What is left is not in any one place.** The system calls are at their floor but for one `setsockopt` a write: in 5,600 messages there were 5,600 sends, 5,600 receives and 4,224 waits. No function has over 2.5% but
the switch of context and `epoll_wait`. Some 250 functions take about half a microsecond each, which is the price of running them once with cold caches. Back to back, the same call takes 2.5 µs ([transport.md](transport.md)).

**Wrong guesses.**

- We took that half microsecond for a miss of the TLB, since the code lies scattered. Linking it together gained 3%. So huge pages for the program were not tried either.
- We expected the timers to matter most where calls are rare. With one every 2.5 s a call and its share of the idle time took 319 and 322 µs before, and 323 and 327 after. The new sample of the lag
  at each tick may have used up the gain, but above all it is the waking that costs, about 85 µs a second, and not what is done once awake.

Halving the cost would take a far shorter path: no task for a connection, no generic runtime between the socket and the handler, and TLS in the kernel. It was not built. Every call that is not made saves all of it.

## Idling

| calls a second, for each peer | before | now | |
| --- | --- | --- | --- |
| heartbeats | 1.0 | 0.5 | In a cell of over 64, a peer that has answered rests for a round, and its answer counts twice. Half rest at a time. A broken connection ends the rest at once, so only a freeze shows a second later |
| witnesses | 0.5 | 0.33 | Asked every 12 to 18 s, not every 10. Their word still counts for 30 s. Peers that started together used to ask together for ever |
| echoes | 0.4 | 0.07 | One, on a connection that is open. The other two fellows are asked only if that took 10 ms |
| pings | 0.59 | 0.58 | Both ends of a feed's long poll ping after a second of silence |
| the feed's pulls | 0.32 | 0.33 | |
| Raft and the arbiters | 0.41 | 0.24 | It does not grow with the peers |
| **all** | **3.2** | **2.0** | |

That is 280 peers without data, for 30 s, one run each. For 1,260 it comes to about 1.85, by arithmetic. **The aim was 1.65, and is missed.** The pings would do it: a long poll lasts 3 s and has a limit of its own,
so a connection could wait for three silent ticks before it pings, and not one. That was left, because the same pings find a full link (`net::backlog`), and the change could not be tested under one in time.

Rounds of two seconds would have been simpler than rests, but repair and the trash plan once a round.
