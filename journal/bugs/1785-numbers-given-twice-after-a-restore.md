# 1785. After `restore`, some abandoned snapshots had a second answer

**Fixed.** A tester asked for every snapshot that the abandoned history had given out. Some answered with the restored cluster's rows, in three cases.

| case | cause | fix |
| --- | --- | --- |
| Copies of running peers, at floor 3 | The leap was an ordinary one, which takes effect at its own entry | `LeapPast` finalizes version 4 |
| Copies of running peers, of which nine voters were started, stopped, and started with the rest | The leap waited for the arbiters, and joins did not. The next leader took them for part of the copies | The leap comes before any join |
| A second restore with the same N, which is ahead of the clock, as the manual has it | The offset depended on N alone | It has a random part |

The first leader's empty entry still comes before the leap. A power cut between the two was [bug 2100](2100-power-cut-before-a-restores-leap.md).

**Tests.** In `golden/test_golden_restores.py` the case at floor 3, in `recovery/test_restore_command.py` the case `after_a_start_of_too_few`, and the second restore in `recovery/test_restore_with_later_directories.py`.
