# 1602. Some simulated clusters do not finish their work

**Fixed.** An independent checker found these among new seeds, at commit f17558dd.

| seed | it waited in vain, or saw | cause |
| --- | --- | --- |
| `800522637 --deletions`, `800522697 --deletions` | for the given-up rows to be restored | [1630](1630-a-tail-deleted-before-its-copy.md) |
| `800522265 --alter` | for all stripes to be rolled up and whole, after a `recover` | [1631](1631-purged-stripes-count-as-unreadable.md) |
| `800522758 --trash` | a lag of expiry of 39.8 s, though all peers had run since 26.7 s | [1632](1632-a-jump-counted-twice.md) |

**Cause.** All were the system's, and no checker was changed. Reading the first led to [1633](1633-a-tail-in-pieces-loses-its-stripe.md).

**Fix.** See each. All four seeds pass with them.

**Tracing.** `--log debug` for every crate made another run of two of the seeds. `info,simulate=debug,shardcount_peer=debug,openraft=off` did not, and nor did more log lines in the peers.

**Tests.** Each cause has its own. They replace `test_untraced_seeds.py`, whose seeds any change would have made other runs.
