# 203. Unfinished TLS handshakes take a peer past its memory

**Fixed.**

**How it showed.** In the scenario `crowds` (f3b1eb3, seed 2109), clients with no token opened 2,200 connections to each of a peer's two ports for clients. Each sent 64,000 bytes of a
TLS hello, and no more. Both peers that were treated so took about 370 MiB, where the limit is 256. That breaks promise 58, and it is not among the listed exceptions.

**Cause.** The TLS library keeps an unfinished message of up to 64 KiB for each connection. `front/src/door.rs` did the handshake on the bare socket, so those bytes were not among the
16 MiB of unfinished requests that `front/src/connections.rs` counts. Only the 2,048 connections of each port bounded them, which came to 256 MiB.

**Fix.** What a client sends is now counted below TLS, so a handshake counts, and so does anything else that TLS holds back. It costs nothing that a real client would notice: its hello has a few KB.

**Tests.** `test_unfinished_handshakes.py`, and the scenario `crowds`.

**Attacked.** Over TLS: bodies of 60 MB, one of 21 MB in chunks of 100 bytes, 600 requests with heads of 60 KB on one connection, 60 PostgreSQL messages of 900 KB on another, and 15 and 100 such sessions at once, the latter with 100 KB. None was closed.
Of 40 sessions that sent 900 KB at once, half were closed, with and without TLS: that is the limit of 16 MiB.
