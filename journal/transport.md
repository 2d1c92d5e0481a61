# The transport between peers

## The problem

A query is several hops in sequence, appends make 25,000 small messages a second, and a peer may talk to 140 others
within 20 MiB. Above all, every hedge waits for one signal: *this peer has stalled*. That must come within tens of
milliseconds, and must not come merely because 15 peers share a core.

## What was built

Frames of at most 16 KiB on one TLS connection for each pair that talks, dialled on first use and closed after ten
idle minutes (two at first). Small messages go first and share a write; large ones take turns by the chunk. A connection at rest
holds no buffer of ours. gRPC and QUIC were not built or measured: we needed to know *when any byte last arrived*
and to answer pings from the I/O task, and both hide that.

`cargo run --release --example transport -- 14` measures it between processes on loopback. The machine (32 cores)
was shared with compilers; ranges are over four runs.

| | median | p99 |
| --- | --- | --- |
| a call of 500 bytes | 81 to 101 µs | 146 to 231 µs |
| the same to 14 peers at once | 358 to 369 µs | 432 to 575 µs |
| 100 calls at once to one peer (2.5 µs each: one write serves them all) | 247 to 266 µs | 321 to 350 µs |
| 1 MB | 575 to 677 µs | 0.7 to 1 ms |
| 500 bytes while 4 MB calls fill the same connection | 1 to 2 ms | 5 to 6 ms |
| noticing SIGSTOP | 33 ms | 33 ms |
| memory for each connection | 10 to 16 KiB | |

## Telling frozen from busy

While anyone waits for a peer, it is pinged once it has been quiet for half the *patience*, and called stalled when the
ping has gone unanswered for a whole one. Work runs on other threads, so a busy peer still answers. A watcher whose own
timer was late waits that long again, since the answer may lie unread. Every peer computes for 300 ms while it is watched:

| patience | 14 peers, 32 cores | 15 peers on one core | 140 peers on 4 cores |
| --- | --- | --- | --- |
| fixed at 20 ms (`MOST_PATIENCE` set to that) | | 29 false alarms in 300 | 604 in 2,800 |
| adaptive | 0 in 280 | 0 in 300 (it rose to 86 ms) | 0 in 2,800 (370 ms) |

Adaptive means three times the slowest recent answer of a *typical* peer: the slowest four peers, or fifth of those
connected, are left out, and answers count for 3 s. The price is plain in the table: on a crowded machine a real
freeze takes as long to notice as the crowd takes to answer.

Those figures are from when each waiter had its own timer. A backlog of appends, 14 waiters each, then spent its CPU
on timers (see commit-path.md), so since 941ee9a one task watches all links every 5 ms or more. With the machine's
load average near 90, that noticed a freeze in 37 ms (p99 44 ms), with 0 false alarms in 280, and 0 in 300 on one core.

An idle cluster of 420 whole peers in three cells uses 0.07% of a core, 5.5 MiB and 2 threads for the median peer,
and 1% of a core and 9 MiB at most.

There is no estimate for each link, as TCP has. It would learn to excuse exactly the peer that should be hedged.

## Wrong guesses

- **The first rule fed on its own stragglers.** It left out a fifth of the *slow* peers, not of all. Freezing 14
  peers in turn tripled the patience again and again: a median of 307 ms to notice. With 14 slow among 140 that
  would have happened in earnest. More than four freezes in 3 s among 14 peers still raise it, by design.
- **A goodbye overtook its own calls.** When two peers dial each other at once, one connection is retired. Goodbye
  is a small frame, so it passed large requests, and the other end closed under them. The test that floods both
  ways found it at once. Now an end says goodbye only when it has no calls left.
- **"A handshake is a fraction of a millisecond."** It took 6 to 9 ms, half of it in one multiplication routine:
  both libraries default to P-384. X25519 alone left it at 7 ms; with P-256 certificates a first call takes 1.5 ms.
- **Reading ahead for rustls**, which asks the socket for 4 KiB at a time, was expected to double bulk speed. It gave
  8% (572 and 575 µs for 1 MB, against 620 and 629). It stays, being small and holding no memory at rest.
- **The allocator mattered more than any of that:** 1 MB took 3 ms with glibc's and 0.6 ms with mimalloc.

## Left out

No flow control for each call: a connection refuses past 128 MiB queued or 8,192 calls, and callers bound their
own requests. A call is never sent again by the transport. Sessions are not resumed.
