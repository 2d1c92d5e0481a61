# 1580. After the alarm for lost commits, a restored table lacks rows that the trash listed

**Fixed.** An independent tester of the operator's tools found it. The trash listed 1,500 rows, and the restored table had 610.

**Cause.** Members cut a sealed stripe by the snapshots in its directory. A salvaged stripe is read at the snapshot of its salvage, but its directory has those of the forgotten history.
After `recover` the log leaps past them. After the alarm it does not, so the later appends stayed hidden for good.

**Fix.** A stripe that came with one entry of the log is read whole (`Stripe::came_at_once`, `rebuild::Local::visible_zones`). No format or message has changed.

**Cost.** A member looks a stripe up in its view if the snapshots would hide a part of it. If the view has just deleted it, the member reports it missing, as it would once the file is gone.

**Tests.** `a_long_lost_end` in `recovery/test_salvage_after_the_alarm.py`.
