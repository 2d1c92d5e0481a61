# 541. A 257th exporter made a listener drop all flows

**Fixed.**

**How it showed.** Of 257 exporters that took turns, no flow was stored. 86 routers with three source ids each were enough.

**Cause.** Any datagram of a new exporter pushed out the one that had been silent longest, which was the next to send.

**Fix.** The limit is on memory, and holds over 10,000 routers. Past it the newcomers are refused, counted and logged.

**Cost.** A peer grew by 32 MiB for 10,000 routers.

**Tests.** `listeners/test_many_exporters.py`, and `collector/src/parse/tests/exporters.rs`.
