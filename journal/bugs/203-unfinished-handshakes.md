# 203. Unfinished TLS handshakes take a peer past its memory

**Open.**

**How it showed.** In the scenario `crowds` (f3b1eb3, seed 2109), clients with no token opened 2,200 connections to each of a peer's two ports for clients. Each sent 64,000 bytes of a
TLS hello, and no more. Both peers that were treated so took about 370 MiB, where the limit is 256. That breaks promise 58, and it is not among the listed exceptions.

**Cause,** by reading. The TLS library keeps an unfinished message of up to 64 KiB for each connection. `front/src/door.rs` does the handshake on the bare socket, so those bytes are not among the
16 MiB of unfinished requests that `front/src/connections.rs` counts. Only the 2,048 connections of each port bound them, which comes to 256 MiB.

**Fix.** None yet.

**Tests.** `test_unfinished_handshakes.py`, and the scenario `crowds`.
