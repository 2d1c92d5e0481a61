# 3202. Small faults while versions 4 and 5 run together

**Open.** An independent tester of the upgrade found these. Neither loses a row or changes an answer, and no fix has been tried.

- If a half upgraded cluster is restored and a new peer leads, its `LeapPastInto` reaches voters of version 4 in spite of `keep_out_older_programs`. They log that Raft has stopped, and do not exit. With the new binary everywhere, all was whole.
- A view may name a column or a table of `information_schema`, or a column of `pg_catalog`, that came with version 5. Peers of version 4 cannot read it.

**Meanwhile.** Give all peers one binary before a restore, and make such views after `finalize`.

**Test.** `versions/test_open_faults_of_the_upgrade.py` has the second.
