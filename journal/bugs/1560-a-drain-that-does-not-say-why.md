# 1560. A drain waits for ever, and gives a wrong reason

**Fixed.** A tester saw `drain` hang after a restore and a `recover`, and in a half-upgraded cluster, and traced neither. A developer reproduced the first.

**Cause.** A peer that was left out of the restore has later fragments that nobody else has. The search after `recover` counts their rows as unreadable, and so never ends by itself. No peer with given-up rows ends its drain meanwhile.
docs/recovery.md says so, but the command said only that the peer "must be running", which it was.

**Fix.** After five polls without progress the command reads the status. It says how many given-up rows cannot be restored, and that `PURGE TRASH` ends the wait and at what price. It also says if peers are down.
The wait stays, since the other holders of such rows may be peers that are off and whose joining was given up.

**What did not hang.** Drains ended after a whole restore and a `recover`, with or without a lost end. They also did in a cluster of 20 in which every second peer ran 5a180357, with and without a `recover`.
Those eight drains took each version as the leaver and as the peer that was asked, and each ended within 4 s. So the second sighting is not explained. That trial needs the old program, and is not among the tests.

**Cost.** One status each time that a hand-over stands still.

**Tests.** `tests/recovery/test_drains_that_must_end.py`.
