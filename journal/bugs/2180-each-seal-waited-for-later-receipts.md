# 2180. Each seal waited for a sync of later receipts

**Fixed.** `tests/overload/test_seals_that_fall_behind.py` counted 4,247 and 4,333 unsealed stripes against its limit of 4,000, beside other tests.

**Cause.** Since [bug 1020](1020-commits-that-five-voters-forgot.md), a member synced all its receipts before each seal. Under appends there are always new ones, so a member with a backlog paid one more sync for each stripe, though that stripe's own had long been synced.

**Fix.** It syncs only if a receipt up to the stripe's last snapshot may be unsynced (`peer::salvage::unsynced`).

**A wrong guess.** We first let the pause of appends grow from one second to three with the backlog. The test then counted 4,649. The pause goes by stripes that under ten have sealed, and the rest are those of a few slow members.

**What is left.** The fix alone did not make the test pass: on a machine with eight times as much work as cores it counted 4,856, and passed only when it was given priority. So the fix's gain is not shown.
The code from before receipts were synced also failed on such a machine, with 4,142. A member that is starved of processor time can fall behind without a bound, since up to four slow members hold up no append.
The test now has cores of its own, and the same limit.
