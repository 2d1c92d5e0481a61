# 1133. Many promises have no check on real processes

**Partly fixed.** A review of the promises found it: 78 of 242 had none, and 72 only in part.

**Cause.** The promise check grew from a shorter list, and the black-box tests were not counted.

**Fix.** New scenarios check backups, the alarm for lost commits, purges, bounds and what earlier releases stored. For the other promises the black-box tests were read,
and [the list](../../tools/promises/PROMISES.md) names those that assert them. New tests fill many of the gaps. Most of the gain is from tests that were there already, which as a rule run without load.
Now 183 promises are checked wholly, 51 in part, and 8 not at all. What is left is mostly the full scale, thresholds and times, and other makers' tools.

**Cost.** The new tests take about 5 minutes of processor time.

**What is left.** The promise check does not cover every promise. **Meanwhile.** None.

**Tests.** `tests/documents/test_checks_of_promises.py` fails if the list names a scenario or a file that does not exist.
