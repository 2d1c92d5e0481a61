# 2288. `drain` and `remove` called a peer done while records waited in its spool

**Fixed.** Status said "p17 is behind: 1 records for syslog wait there". Yet `drain p17` said that p17 could be switched off, and `remove p17` said to delete its directory, which had the only copy.

**Cause.** Both commands asked only for the peer's seats. The catalog knows nothing of a spool.

**Fix.** Once the seats are handed over, they read the status, and wait while it names the peer as behind. They say which tables the records are for, and how to store them or give them up.
A peer that has shown records and then falls silent is still waited for. One that is silent in three statuses from the start is not, since a dead peer must be removable, and the commands say that its spool is given up.

**Cost.** One status for each command, or three if the peer does not report, and one every 3 seconds during a wait.

**What the commands cannot see.** Status does not show counts that wait for a companion, records younger than a second and a half, or, until version 4 is active, any spool but that of the peer that is asked. The commands warn of the last.
The requests under `/v1/peers/` are unchanged, so a program that sends those must read the status itself.

**Found by reading.** Status only counted the peers that had not reported. So any of them prolonged a wait, and a peer's own silence could be hidden by another that missed only the survey. Status now names them, in `unheard_peers`.

**Tests.** `only_a_peers_own_report_tells_of_its_spool`, `test_a_peer_is_not_done_until_its_spool_is_stored` and `test_removing_a_peer_that_is_down_says_that_its_spool_is_given_up`.
