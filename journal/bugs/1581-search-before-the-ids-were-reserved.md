# 1581. After an early alarm, forgotten rows miss the trash or come twice

**Partly fixed.** An independent tester of the operator's tools found it. Of 600 rows, 510 reached the trash. In other runs appends came twice, or a stripe's file was deleted on all 14.

**Cause.** Since peers note the last entry that they heard of ([bug 1020](1020-commits-that-five-voters-forgot.md)), the first search could come before the members had reserved their forgotten stripes' ids.
It took those stripes' pieces singly, and gave the new stripes the same ids. A stripe whose id survived was later taken whole as well.

**Fix.** A member gives no inventory until it has reserved its ids. A reservation during the salvage counts as the cell's last report, so the catalog refuses finds from before it, and the search is repeated.
While ten peers of the cell are silent, a search makes no new stripes. A late member also reserves the ids below those of stripes that are salvaged already.

An ordinary append can still get such an id, if none of the stripe's holders runs. The live table stays right, since fragments are told apart by their digests. But the holders then delete the forgotten file.
Stripes' ids could leap after each blackout, or such a file could be copied under a new id. Neither has been tried.

**Cost.** After the alarm each peer reads its log twice for a search, until one has reached all peers. Unsealed rows wait while ten peers of their cell are silent.

**What is left.** If over four voters go back to older logs, a stripe that they forgot can be deleted if the cluster takes appends while all its 14 holders are off. That takes a cell of 28 peers or more. **Meanwhile.** After a blackout, start all peers before the producers. Never put back only `catalog/`.

**Tests.** `an_early_alarm`, and `test_a_forgotten_stripe_outlasts_appends_while_all_its_holders_are_off` for what is left, in `recovery/test_salvage_after_the_alarm.py`.
