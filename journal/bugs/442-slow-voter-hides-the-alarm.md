# 442. One slow voter hides the alarm for lost commits, and the console never shows it

**Fixed.**

**How it showed.** Found by a tester of the clients. All voters had raised the alarm, and one had a round trip of 1.2 s. At the other peers `catalog.lost_snapshot` was then `null`. And the console called the catalog sound
whatever that field said, as the command did in [401](401-status-hides-the-alarm.md). That breaks promise 54.

**Cause.** Status gave the survey of all voters one second, and then threw away the answers that had come.

**Fix.** The second is for each voter (`survey_alarms` in `catalog/src/voter/alarm.rs`). The console names the lost snapshot.

**Cost.** None.

**Tests.** The end of the last test in `test_bad_disks_and_paused_voters.py`, and `test_the_map_shows_the_alarm_for_lost_commits` in `test_console.py`.
