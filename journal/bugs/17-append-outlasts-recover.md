# 17. An append that outlasts `recover` has its strings turned into others

**Fixed.**

A slow append was encoded with labels that `recover` had given up meanwhile, and whose numbers then went to other strings.

If a column had been added since its body began, it fell back on the table as it was then, labels included.

It now keeps its columns, and always takes the labels from the present view. The check that no recovery lies between that view and the commit was there already.
It costs nothing.

Test: `test_an_append_that_outlasts_a_recovery_keeps_its_strings` in `test_after_recover_numbers_reused.py`.

**Attacked.** Two slow appends outlasted a recovery, one of them with a column that was given up. Before they ended, that column's number had gone to a string or to a number, and their label's to another string. Both were refused with
`too_few_peers`, and left no row. An append whose peer has not yet heard of the recovery is refused by the group's floor, and then checks again.
