# 2320. One table's lost stripes kept another table's sound ones from being repaired

**Fixed.** A group had lost its old stripes, and had taken new ones of two tables since. When it then lost a member, only one table's new stripes moved. The other's stayed a fragment short for good.

**Cause.** A group has room for so many moves, and the newest stripes were meant to take it first. But the cohorts were served one after another. The first one's old stripes, which can never arrive, filled the room before the second had its turn.

**Fix.** The newest stripes of all of the group's cohorts go first.

**What is left.** [2321](2321-lost-stripes-before-sound-ones.md).

**Test.** `one_tables_lost_stripes_hold_up_no_later_stripes_of_another` in `crates/records/src/state/tests/budget.rs`.
