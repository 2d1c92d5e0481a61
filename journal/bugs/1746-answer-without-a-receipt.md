# 1746. A writer with a slow or failing disk answered before any peer had a receipt

**Fixed.** An independent tester found this by reading. The answer waited 100 ms for the writer's [receipt](../receipts.md), and not at all after a slow or failed write. If all peers were killed just then, the acknowledged append came back as uncertain. A crowded machine was slow enough.

**Cause.** A timer decided whether there was a receipt. Waiting without one would let a stuck disk hold up appends that need nothing else of it.

**Fix.** At first the writer asked five members after a failure or 100 ms, and one write without a sync was enough. Now it writes none itself. Five members sync the receipt, or else the client gets `no_quorum`.

**Tests.** `crates/peer/src/append/tests/receipts.rs`.
