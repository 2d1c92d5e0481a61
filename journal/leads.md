# Leads that testers followed

Three independent testers tried the earlier testers' leads on commit 5a180357. Their finds are bugs 1200 to 1213.

## Several cells

Find 1 is bug 1200, and so on.

### What held

`cells_storm.py` is the load and its checker. Two runs: 51 peers in three cells for 200 s (small stripes, folding, a grace of 8 s), and 36 peers in two cells for 240 s (defaults).
They had 5,812 acknowledgements, 2,050 final refusals, 3,144 answers (556 at old snapshots), and 11,137 bare reads of the snapshot. **No breach, and no panic.**

- Faults: full, one-way, partial and flapping cuts, random one-way meshes, pauses, kills and SIGTERM. They hit the leader, 4 to 7 voters, a whole cell, half of one, or its peers without votes.
- Copies, rivals under one sequence and the next sequence raced at different peers, beside `DROP`, `UNDROP` and `ADD COLUMN`.
- Checked: no snapshot is below one that any client had been given, by status too; each append shows from just its snapshot; refused rows never show; every value is right.
- The checker was not tried on a tampered record. There were no bad disks, and no `recover`.

### The earlier testers' leads

| lead | what came of it |
| --- | --- |
| `-0` by ranges | find 2 |
| The bound of `approx_top_k` | Held on two cells for k = 3, 30 and 100: the right values, no weight too low, at most 141 over with a bound of 1,122 |
| "refused a reply to another question" | Not in either storm's logs. Read: such a reply is dropped before decoding |
| `retained_from` moves after a purge | Read only: `horizon_for` gives the floor for the snapshot's own horizon only if no row lay between. The rows stay right |
| A half-cut detector moves sound fragments | The first storm had such kinds of cuts past its grace, with no loss or wrong answer. Detectors were not aimed at, nor moves counted |
| Limits by `size_of` | Not tried: it takes another build |
| `spent/` fills a small `disk_mib`, and purges the trash | Not tried. It would be one more trigger of 1005 |
| The trash ages without a quorum | find 3 |
| An `append` token adds rows to an administrator's draft | True, in one probe: its row was in the table after `replace`. It may append to the table anyway, so this is not counted as a find |

### Leads that I had no time for

- Since tried, and held: a listener fills a column that was just added, and an append's `expired` is right at a lagging peer (`tests/producers/test_requests_at_a_lagging_peer.py`).
- Status gives the view's snapshot, which may be ahead of the voters' marks (`peer/src/status/mod.rs:308`). The storms checked 1,284 of them, and it did not show.
- Not run: the PostgreSQL port, fences and revocations under partitions, peers that change cells, and cells of over 64.

## A table's life

Find 1 is bug 1203, and so on.

### The other leads of earlier testers

| lead | outcome |
| --- | --- |
| a half-written last line of CSV | confirmed once: `12` is stored for `12345` with no note, and `--resume` is then refused. It cannot be told from a whole file, since RFC 4180 needs no last line end. docs/loading.md says so |
| `--create` with `DECIMAL(38,18)` | confirmed once: it makes `DECIMAL(18,18)`. The load then fails with `bad_rows`, and stores no wrong value. It is [bug 1380](bugs/1380-wide-decimals-guessed.md) |
| JDBC's simple mode; approximate answers across the upgrade; `retained_from` after a purge; a stray line among US dates; the repeated or lost `replace`; a second `CREATE TABLE AS` with a ticket; 57P03; `--create`'s guesses of dates and headers; the flows' fields | not tried |

### What held

- **`life_load.py`:** three runs, one calm and two with faults, one of those on two cells. Six tables each had random appends (2,459 in all), changes of retention, purges, `DROP` and `UNDROP` (61), added columns (a time column too), rollups and growing labels. Half or more of the stripes were folded.
  There were 8 rounds of kills, 8 restarts that empty the disk unless a stripe is degraded, 20 pauses and 9 cuts. All 12,337 answers equalled DuckDB's over their snapshot.
  The checker takes the horizon from the answer, and checks it against the retention only in the calm run, before a purge. It accepts any `unknown_table` (982) or expired range (108) at a pinned snapshot. It uses only HTTP.
- **Rollups and times:** 90 expressions of the time gave the same with and without rollups, which served 37 of them.

### Leads, only read

- Since tried, and held: after `UNDROP ... AS`, neither `forget-producers` nor an append of no rows at a lagging peer reaches the renamed table (`tests/producers/test_requests_at_a_lagging_peer.py`).
- Not tried: the drivers' prepared statements across `UNDROP`, and folded stripes or trimmed rollups of real size.

## The operator's tools

Find 1 is bug 1210, and so on.

### The earlier leads

| lead | what came of it |
| --- | --- |
| operator: pieces on under ten peers | Find 4 |
| operator: `RESUME EXPIRY` and the trash | Find 3. It holds if the drop came before the recovery |
| operator 1: one later disk acknowledges a piece that it cannot use | Held, once. The append was readable without four other peers, ten seconds later. Losses within those seconds were not tried |
| design: starting afresh drops a listener's queue | Seen once. 100 records were received, none stored, and the counters were back at 0. The peer ran on through a restore, against the guide. The fix of 1022 counts them (`tests/listeners/test_records_lost_in_a_crash.py`) |
| design: fragments are deleted before the note | Held 3 of 3 with every disk at its cap (the third test of that file, which passes). A slow disk was not tried |
| design: a bad renewal stops the next start | Seen once: "cannot use the certificate for clients" |
| design: a visible name is taken for durable | **Not tried.** It needs a failed sync and a loss of power |
| the others | Not tried. They suggest no lost data or wrong answer |

### What held

`ops_load.py` records, `ops_check.py` judges, and `ops_rows.py` has the rows. The checker was not tested on a tampered record.

- **Two judged records,** on 20 and 22 peers: 4,560 acknowledgements, 2,804 answers and 7 recoveries. The checker objected to nothing. 2,792 answers were compared with DuckDB's. All 478 appends that were given up came back exactly.
  - The operator: backup, restore, `recover` after lost logs and past paused voters, drain, remove, revoke, rotated tokens, disks at their caps, old disks, and a file system that really filled. One lost end had seven removals.
  - The faults: kills, SIGTERM, pauses and cuts.
  - The clients: five forms of body, a fenced sender, killed and resumed loads, the PostgreSQL port, syslog and NetFlow v5. The fenced sender is told of restores, so the record does not show find 1.
  - Four queries got `too_large`, as they had forced ranges beside full disks (1080).
- **A third record** had `ops_probes.py` too. **The checker was not run on it.** Its clients' own checks all held, but for five `unauthorized` just after a recovery or a restore had undone tokens.
- **`ops_machines.py`,** once, under a light load. Its probes for 160, 161, 34, 102 and 231 had mistakes of mine. I edited them, and did not run them again.
- **The upgrade, once and with no load:** 51 rollups over odd expressions agreed with the rows. Four retries got their first replies, also after `ADD COLUMN`. Expired rows came back, and an old snapshot kept its answers.

### Leads

- `ops_load.py --upgrade N` is written, and has never got as far as the upgrade.
- An HTTP head of 140,000 bytes got 200, where 59 says 128 KiB (once).
- From the code: a second `recover` that cuts back forgets a whole producer, with its fence and its note (`Producers::forget_after`). A sender that goes on from its note would send kept rows again. That is [bug 1320](bugs/1320-second-recover-forgets-a-producer.md).
