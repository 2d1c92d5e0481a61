# 891. A burst of long HTTP heads takes a peer past its memory

**Open.** `crowds` of the promise check brings it out on a busy machine, and not every time.

On seed 75101, 2,200 connections that each sent a head of 120 KB took two peers to 279 and 317 MiB, against a limit of 256. That needs no token. The peers served on, and were back under 100 MiB within seconds.
That was on 02c79b0f. On c29f7d28 one reached 261 MiB.

The cause is inferred from `front/src/connections.rs`. `trim_buffers` closes the connections with the most bytes, and stops counting them at once. But a buffer is freed only when its task runs again,
which is after all the other new connections have read theirs. 2,200 such heads are 252 MiB.

Their bytes could be counted until they are freed, with long reads held back meanwhile. That has not been tried.
