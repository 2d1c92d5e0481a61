# 891. A burst of long HTTP heads took a peer past its memory

**Fixed.** `crowds` of the promise check brought it out on a busy machine, and not every time.

On seed 75101, 2,200 connections that each sent a head of 120 KB took two peers to 279 and 317 MiB, against a limit of 256. That needs no token. The peers served on, and were back under 100 MiB within seconds.
That was on 02c79b0f. On c29f7d28 one reached 261 MiB.

The cause is inferred from `front/src/connections.rs`. `trim_buffers` closed the connections with the most bytes, and stopped counting them at once. But a buffer is freed only when its task runs again,
which is after all the other new connections have read theirs. 2,200 such heads are 252 MiB.

Since commit 689f040b their bytes are counted until they are freed. While those are over 16 MiB, a connection with no token is closed as soon as it has read over 16 KiB.
`crowds` then passed twice on the same seed. Its peaks were not kept.
