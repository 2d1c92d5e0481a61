# Code that runs once: a fixed address and huge pages

**The problem.** 1,260 peers took 8 to 9 of their 12 cores, and missed every target for waits. [The last profile](cost-of-a-call.md) had found nothing to remove.
**The decision.** The supervisor of many peers puts the program's file into huge pages (`huge_pages.rs`). A fixed address gains as much again, and is the build switch `fixed-address`, which is off.

## How we knew

A calm run of 580c9efb on 12 cores of a virtual machine (Xeon), in % of 8.6 cores:

| calls and the runtime | other code of ours and of `std` | scanning | allocation and copying | TLS | store | HTTP, serialisation, relays, views | the kernel |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 15 | 10 | 12 | 5 | 3 | 11 | 22 |

Two things in it were absurd. All of TCP took 7%, and the few hundred instructions of the runtime round it three times as much. And `__rust_no_alloc_shim_is_unstable_v2`, which is one `ret`, took 0.16%, about as much as all decryption by AES.
So a function cost what it cost to arrive there. The kernel's code is at one address in all processes, and in huge pages. Ours was at another address in each, so no peer could use the branch targets that the last had left in the processor. Each also had its own
relocated copy of 4 MiB of vtables and call tables, and 125 MiB of code in small pages. The machine has no counters, so that explanation is argued from the experiments.

## Experiments

Three or four clusters of 280 peers ran side by side, on cores of their own, with the same seed. That is the only way to compare on a machine that compilers keep full. Seconds of the peers' CPU in one calm step of `tools/crowd.py`:

| | before | after | |
| --- | ---: | ---: | --- |
| `setarch -R`, which only stops randomising | 63 | 55 | the first sign |
| **linked with `-no-pie`** | 63 | 55 | and 15 MiB of private memory a peer, for 19 |
| **and the file in huge pages** | 55 | 49 | |
| the heap in huge pages (`thp:always`) | 63 | 61 | 25 MiB a peer. Rejected |
| `SCHED_BATCH`, so that a woken member does not displace its relay | 55 | 55 | the same waits too |
| slices of 0.2 ms for the I/O threads (`sched_setattr`) | 68 | 74 | the p99 rose from 791 to 1,854 ms, and stalls ninefold |
| that, and short work at a niceness of 10 | 68 | 81 | a p99 of 3,781 ms |
| `--duty-niceness -10` | 68 | 68 | 63 stalls for 167, and the same waits. It stays off |

**Wrong guesses.** The earlier entry ruled out the TLB because linking the hot functions together gained 3%. That was among 140 processes which ran one short path. And we expected the scheduler to hold the tail's gain. Every change to it did nothing or did harm.

## What it costs

With a fixed address, an attacker who finds a bug in unsafe code knows where ours is. The libraries, the heap and the stacks are still at random places. We first made it the default of all builds but `ship`. But people deploy `--release` too, and a switch runs one peer and gains only the 4 MiB.
**So this gain is the benchmark's and the developer's, and not a real fleet's.** Two ways to have both were not built. Forking peers from one process without `exec` would keep one random address for each machine, but a peer's command line and its restart
would no longer be its own. `personality(ADDR_NO_RANDOMIZE)` in the supervisor would also fix the libraries' addresses, and leave the 4 MiB.

Huge pages need the program at a multiple of 2 MiB, which takes 9 bits from the randomness of its address. `ship` is left without. They keep some 160 MiB of the file in memory, once for the machine, and each peer's `VmRSS` counts them. So they are asked for only from 8 peers to a core. That takes a kernel and a file system with large folios. Elsewhere the advice fails, and nothing is lost.
