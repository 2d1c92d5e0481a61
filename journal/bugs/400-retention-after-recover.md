# 400. `recover` brings back a shorter retention, which deletes kept rows

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. A retention was made longer, and `recover` went on from a log that lacked that change. The old period came back, and expired rows
of the kept snapshots before the operator could set it again. That breaks promise 52.

**Cause.** A recovery kept each retention as the old log had it, though it cannot know what became of it in the lost end.

**Fix.** A recovery holds all expiry and purging until an administrator runs `RESUME EXPIRY`, and says so.

**An earlier fix.** Every peer noted the tables' periods on its disk, and a retention was held if a peer that answered knew of a longer one. That left the changes which no such peer had noted.
No note can mend that: if every disk that knew of a change is lost or silent, the others hold just what they would if it had never been made. The notes of periods are gone.

**Cost.** Every recovery needs one more command, and disks fill until it is given. Status and an alert say so.

**Tests.** `tests/recovery/test_hold_after_recover.py`. The bug's first test waited for another table's row to expire, so it forbade this fix. The new one waits for the trash's clock instead, and sees that row expire after the confirmation.

**Attacked.** The very first fix also held every retention, and was undone, since the floors of [426](426-expired-in-the-lost-end.md) were not kept yet. A tester and four seeds of the simulation found that rows which had expired in the lost end then made queries fail, in tables whose retention had never changed.
The notes that replaced it were then found too old to count in three ways: at a peer that had been off, one that had been cut off, and one whose write had failed.
