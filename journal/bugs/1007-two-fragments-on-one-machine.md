# 1007. An append was acknowledged with two fragments on one machine

**Fixed.** A review of the documents found it. With one of 14 machines away, status had nothing degraded, and four more losses then lost the rows.

**Cause.** Placement doubled up as soon as fewer than 14 machines were up, and only `stripes.crowded` showed it.

**Fix.** `View::is_fragile` decides it by the machines that the cell has, whether or not they are up. No append goes to such a group, and its stripes count as degraded.
A tester of the core found that this stopped all appends when one of 15 machines was down and another was drained: `View::is_needed` still counted peers. It now counts machines too, so that drain waits.

**Cost.** A cell of just 14 machines refuses appends while one is away, however many peers each runs.

**Tests.** `test_an_append_that_is_taken_with_one_machine_away_outlasts_four_more`, and `tests/durability/test_appends_on_fourteen_machines.py`.
