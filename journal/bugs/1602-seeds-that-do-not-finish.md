# 1602. Some simulated clusters do not finish their work

**Open.** An independent checker found these among new seeds, at commit f17558dd. None has been shown on real processes.

| seed | it waited in vain, or saw |
| --- | --- |
| `800522265 --alter` | for all stripes to be rolled up and whole, after a `recover` |
| `800522637 --deletions` | for the given-up rows to be restored, after a `recover` with one peer silent |
| `800522758 --trash` | a lag of expiry of 39.8 s, though all peers had run since 26.7 s |

**Cause.** Not traced, and they may have three. In the last the catalog had no leader until 37 s, so the bound of [bug 1131](1131-loosened-tests.md) may be too tight. It was left as it is.

**Fix.** None has been tried.

**What is left.** In rare simulated runs, repair or a rollup did not finish after a `recover`, given-up rows were not restored, or expiry lagged by more than it should. **Meanwhile.** After a `recover`, check the status and the trash before you purge or resume expiry.

**Tests.** `test_untraced_seeds.py`.
