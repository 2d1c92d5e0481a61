# 420. A member whose log had just been replaced acknowledged a piece behind the gap

**Fixed.**

**How it showed.** Found by CI, where `test_so_does_one_after_a_running_members_log_was` failed once. A running member's log was put back to an older copy, and an append was acknowledged. After that member's
restart and four other losses the append had nine fragments, and could not be read. This is what the fix of [7](07-pieces-behind-a-gap.md) had left.

**Cause.** The member found out that pieces were gone, but judged the gap by a view that could be too old. There were two ways.
- A query had joined the pieces to a stripe by a newer view. Upkeep looks at views only every 30 ms, did not know the stripe yet, and so saw no gap. CI's log fits this one.
- The member had not heard of the missing piece's commit at all. It then looked again only at its next write. This was found by reading.

**Fix.** Upkeep takes the newest view before it looks at damage (`review_damage` in `peer/src/upkeep/member.rs`). A staged piece that has left the disk is marked, and condemns the stripe that it joins.
The member then acknowledges nothing until it has done what it does at a start: raise its groups' floors, and take a fresh view.

**Cost.** Only when a staged piece is missed: one entry in the catalog for each of the member's open groups, and one further attempt for the appends under way there.

**Tests.** `damage_to_a_stripe_that_only_a_reader_has_heard_of_leaves_a_gap` in `peer/src/upkeep/tests.rs`, and `test_and_one_that_follows_a_piece_which_was_deleted_before_its_commit` in `test_appends_beside_an_emptied_disk.py`.
The test that failed in CI is unchanged. It passed 150 times here without the fix. In a trial build that looks at views only every 900 ms, it failed 12 times of 12 without `review_damage`, and passed 12 of 12 with it.

**Attacked.** A tester found a third way, which was older than this fix. If tidying was the first to write after the log had been put back, it began the new segment, and no append looked for missing pieces.
The log now remembers that a segment was begun, whoever began it. `test_and_one_after_a_log_that_was_put_back_has_been_tidied` fails without that.
By reading only: a look for missing pieces that itself runs out of descriptors finds nothing, and is not repeated until the next segment. Status and the scrub then find the gap.
