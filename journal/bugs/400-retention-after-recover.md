# 400. `recover` brings back a shorter retention, which deletes kept rows

**Partly fixed.**

**How it showed.** Found by a tester of the operator's tools. A retention was made longer, and `recover` went on from a log that lacked that change. The old period came back, and expired rows
of the kept snapshots before the operator could set it again. That breaks promise 52.

**Cause.** A recovery kept each retention as the old log had it, though it cannot know what became of it in the lost end.

**Fix.** Every peer notes the tables' periods on its disk (`catalog/src/periods.rs`), and a recovery asks the voters and arbiters for them. If one knows of a longer period after the kept snapshot, that retention is held:
no horizon moves until it is set again, and status names the table.

**What is left.** A change that no answering peer had noted is forgotten like any other, and the old period expires rows. No note can mend that: if every disk that knew of the change is lost or silent,
those who answer hold just what they would if it had never been made. Only holding every retention at every recovery would, and that was tried and undone: see below.

**Cost.** Rows of such a table stay until an operator acts. Those that had expired in the lost end, before the change, may be gone, and queries that reach them get `range_unavailable` until they expire again.
Every peer writes a small file when a retention changes, and when it is sent a whole view. The catalog's and the wire's formats changed.

**Tests.** `test_a_retention_that_comes_back_expires_nothing_until_it_is_set_again` and the three after it in `test_after_recover_numbers_reused.py`. The last of them is expected to fail.

**Attacked.** The first fix held every retention. A tester and four seeds of the simulation found that rows which had expired in the lost end then made queries fail, in tables whose retention had never changed.
A second found that a peer which had missed a period that came and went kept a note that was too old to count. So did one that was only cut off meanwhile, and one whose write had failed.
A peer now writes a note whenever its feed brings a change of a period, or a whole view, which may hide one. A failed write is tried again every 2 s. All three have tests.
