# 1581. After an early alarm, forgotten rows miss the trash or come twice

**Fixed.** An independent tester of the operator's tools found it. Of 600 rows, 510 reached the trash. In other runs appends came twice, or a stripe's file was deleted on all 14.

**Cause.** Since peers note the last entry that they heard of ([bug 1020](1020-commits-that-five-voters-forgot.md)), the first search could come before the members had reserved their forgotten stripes' ids.
It took those stripes' pieces singly, and gave the new stripes the same ids. A stripe whose id survived was later taken whole as well.

**Fix.** A member gives no inventory until it has reserved its ids. A reservation during the salvage counts as the cell's last report, so the catalog refuses finds from before it, and the search is repeated.
While ten peers of the cell are silent, a search makes no new stripes. A late member also reserves the ids below those of stripes that are salvaged already.

An ordinary append could still get such an id, if none of the stripe's holders ran, and the holders then deleted the forgotten file.
From version 4 stripes' ids leap at each blackout, and the gap is reserved. See [clearance.md](../clearance.md#the-leap-of-stripes-ids).

**Cost.** After the alarm each peer reads its log twice for a search, until one has reached all peers. Unsealed rows wait while ten peers of their cell are silent.

**Tests.** `an_early_alarm` and `test_a_forgotten_stripe_outlasts_appends_while_all_its_holders_are_off` in `recovery/test_salvage_after_the_alarm.py`, and `records/src/state/tests/forks.rs`.
