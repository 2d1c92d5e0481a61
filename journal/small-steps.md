# The CPU of a dashboard

## The problem

The aim was a third. The profile of 140 peers has no entry over 4%: allocation and copying are 20%, the kernel 18%, tokio 11%, and scanning under 10%. Each peer wakes with cold caches, and does little.
So the cost follows packets and wake-ups, and those were counted.

140 peers on two cores, 15 million rows in stripes of 15,000, no appends, 60 dashboards of the mix one at a time. All rows are of the same files, which the first version wrote. The machine was full, and CPU repeats to about 10%.

| for each dashboard | CPU, ms | at its root | calls | packets with data | trims |
| --- | ---: | ---: | ---: | ---: | ---: |
| before, twice | 271, 275 | 28, 31 | 971, 943 | 1,441, 1,392 | 175 |
| small steps on the I/O thread, no cancelled census, fewer ledgers, the arbiters' shares | 206 | 24 | 849 | 1,050 | 175 |
| and no trim without an edge, smaller futures | 188 | 24 | 754 | 866 | 93 |

A build took ten minutes, so the changes of a row were not timed apart. An earlier prototype of the first, with no safeguards, had saved a fifth.

## Small steps on the I/O thread: kept

A step took two or three changes of thread, and its reply missed the packet that had the answer to the ping. But the I/O thread answers pings, so a slow disk or a costly expression there would look like a frozen peer.
No plan can tell which steps those are. So a step is *tried* (`host::haste`):

- It reads with `RWF_NOWAIT`, opens no file and waits for no lock. tmpfs refuses that flag, and is known by its magic number. On any other file system that refuses it, such steps go to the pool as before.
- It has 1 ms of the thread's own time and 512 KiB. The wall clock would stop it just when cores are crowded, and the saving matters most.
- All tries have half of the thread, and those that give up a twentieth. Nothing is tried while urgent jobs wait, or under `--cpu-percent`.
- A try that gives up is dropped whole, and done again on the pool. So a step's work must be an `Fn`.

**A trap.** A read that fails condemns its fragment, and an open stripe's pieces do not tell a shortage from a bad disk. A cold page would have set off a repair. Nothing is condemned in haste: the second try finds any real fault.

Short reads on the pool try the cache first as well. One that hits need not be timed, which spares it a `getrusage`.

## No trim without an edge: kept

Late rows stretch a stripe over a day, so its bounds cross an end of the window when none of its zones does. The lead has the same directory as the time's holder, and now looks first. That halved the trims.

## Smaller things

- `Catalog::view_at` had a future of 4.4 kB for a wait that is rare. Every step passes through it, and copied that up to eight times. It was found by listing the long `memcpy`s in the binary.
- The census ended at ten answers for each group, and cancelled the other calls with a packet each. They now stay open until the round ends.

## What is left

Of 866 packets, 278 are the census and the ping to all members, which "never partial" needs. About 230 are steps, 215 are for the arbiters, and 100 are leads' replies. The arbiters are members too, and could answer on the census.
The floor of this design is about 400. One runner in place of `member::lead` and `member::apart` was not attempted: the second runs only after losses, and keeps keys from measures in a way that the first need not.
