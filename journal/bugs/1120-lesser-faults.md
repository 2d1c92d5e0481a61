# 1120. Things that grow, unfair refusals, and holds that never end

**Partly fixed.** Reviews of the documents and of the journal found them, by reading.

**Cause.** Each has its own.

**Fix.**

| item | outcome |
| --- | --- |
| One token's heavy queries got other tokens' queries refused | Mended. Admission went by the oldest scan, whoever's it was. It now leaves out the scans that the query would overtake, as the relay's own queue shows them. A unit test checks that, and the trial with 1,092 panels was not repeated |
| `cpu_percent` left out the reading of Parquet | Mended: the children's time counts. The thread that answers pings still never pauses, or the peer would pass for frozen |
| A new failure detector began every grace again | It no longer does: see `a_new_detector_gives_nobody_a_new_grace` |
| A 17th peer gets no fragments | It is a spare, which repair needs. No request fails for it |
| A blackout of over 30 minutes holds expiry until it is confirmed | Kept. Peers that start see the same as after a jump of all clocks, so ending the hold by time would delete rows early |
| The catalog keeps each revoked id | Kept, since certificates do not expire. It takes a few bytes for each order of an administrator |
| Five voters that are out at once stop all queries | Left, with a test. More voters would make it rarer, and slow every commit |
| After a cut of over 30 seconds, queries fail for about a second more | Left, with a test. The peer first asks its witnesses, or it would let a [revoked peer](53-revoked-peer-gets-in.md) in |
| A moved peer fails its clients' check of its address | Left, with a test. Only the authority could sign for the new address, and no command has it do so |
| Old stripes' records grow with each move | That is [bug 1089](1089-eight-months-of-stripes.md) |
| Nothing slows appends when seals fall behind | It was real, and is [bug 1561](1561-appends-outrun-the-seals.md) |
| A peer keeps removed peers' addresses until it restarts | Kept. A listener at such an address was dialled for 30 s, as after any death, and not once in the next 45 s of appends and queries. A second `remove` uses the address to ask an unlisted peer what it holds |
| `recover` may be refused in a cluster's first two seconds | It did not happen. Four clusters of 14 or 24 peers were killed at under a second of age, two at their first leader and two after their first append, and five voters lost their logs. Each took the first `recover`, and both appends were kept |

**Cost.** A peer with `cpu_percent` pauses after reading Parquet.

**What is left.** Queries fail while five of the 13 voters are out, and for about a second after a long cut has healed. A peer that moves to another address fails its clients' check of its certificate. **Meanwhile.** Send the query again. Call a moved peer by its name.

**Tests.** The last of `test_caps.py`, and `a_busy_tokens_old_query_and_its_short_steps_go_after_another_tokens_scan` in `flow`. `recovery/test_young_cluster_and_removed_peer.py` has the last two items. `test_lesser_outages.py` shows what is left.
