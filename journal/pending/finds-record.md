# Records of clients while the operator works, at 5a180357

Code is named from `crates/`. Causes were read, and no remedy was tried. Each find failed in 3 of 3 runs of its test on the unchanged binary, and its control passed 3 of 3.

**Not done: the upgrade under load, and a record in two cells.** The binary of f03f0682 came at 01:06. The session was then cut off until 02:09, past the stop at 01:32.
I started two runs then, before I saw the time. The upgrade probe below ended in 10 s. I killed the other, which was the upgrade under load.

## 1. A `load` that outlasts a restore says that it has all its rows, and `--resume` agrees

**Kind:** lost data. **Promise:** 70, "`load --resume NAME` stores every row once".

**Trigger:** a load runs while all peers go back to their backups, exactly as docs/recovery.md says, into emptied directories. The cluster is back before the load stops retrying.
The restore took seconds here. I did not measure how long a load retries, so a slow restore may not show this. In the test the load had begun before the backup.

**Expected:** the load fails, as it does at a `recover`, or its resumption sends the missing rows.
**Got:** `--resume` exits with 0 and says "has all 60,000 rows". The table has 54,900 to 54,940. No resumption can fill the gap.

**Cause:** a load notices a rollback only by `recovered_at` (`shardcount/src/load/send.rs:218`), which a restore leaves as it was. The catalog takes any higher sequence (`records/src/state/appends.rs:101`).
So later notes cover the gap, and a resumption takes every chunk before a note as stored (`send.rs:117`).

**Siblings (read):** any sender that keeps its place in a note, as docs/http.md advises.

**Untried remedy:** let an append name the sequence that it follows, and refuse it otherwise. Or that of find 2.

**Test:** `test_load_across_a_restore.py`

## 2. After a restore, a snapshot gives another answer, and a table's id names another table

**Kind:** wrong answer. **Promises:** 18, an answer at a snapshot never changes. 115, "An append with `table_id` never lands in a later table of that name".

**Trigger:** a restore by the guide, with no fault, and then more work.

**Expected:** `unknown_snapshot` or `unknown_table`, as after `recover`.
**Got:** a pinned snapshot that had answered 20 answers 18,000 or 20,000. An append with the former table's `table_id` and `recovered_at` is stored in the new one.

**Cause:** only `recover` leaps snapshots and ids (`State::skip` in `records/src/state/recovery.rs`). This is the root of 1032 too, but needs no stray disk.
The guide admits reused numbers under its alarm for lost commits, and not under Backups.

**Untried remedy:** give the restore a step that leaps, and raises `recovered_at`.

**Test:** `test_ids_after_a_restore.py`

## 3. A table that was in the trash at `RESUME EXPIRY` keeps its hold

**Kind:** other broken promise; small. **Promise:** 35, rows expire at most a 24th of the period late.

**Trigger:** `recover`, `DROP TABLE`, `RESUME EXPIRY`, `UNDROP TABLE`.
**Got:** a row of 100 days was still seen after 30 s, under a retention of 30 days. `expiry_held` is null. Status does list the table in `retentions_held`.

**Cause:** `resume_expiry` passes over the trash (`records/src/state/clock.rs:55`).

**Test:** `test_small_remains_of_recover.py`, the first

## 4. Acknowledged rows that `recover` gave up, and that are lost, are counted nowhere

**Kind:** other broken promise. **Promise:** 191, `salvage` has true counts.

**Trigger:** five members of an open stripe lose their disks. That loss is outside the promises, but five lost disks are what `recover` is for.
**Got:** 50 acknowledged rows are not in the trash, and all four counts of `salvage` are 0. With four disks they are in the trash.

**Cause:** pieces with under ten holders are left out before anything is counted (`peer/src/salvage/plan.rs:203`).

**Test:** `test_small_remains_of_recover.py`, the second

## The earlier leads

| lead | what came of it |
| --- | --- |
| operator: pieces on under ten peers | Find 4 |
| operator: `RESUME EXPIRY` and the trash | Find 3. It holds if the drop came before the recovery |
| operator: a trial restore on other machines | **Seen once, with no control or test.** The copies, at other loopback addresses, ended 13 of the 14 real peers. Restarted, those had every row, but raised the alarm for lost commits. It is beyond the four twins of 160. The guide should warn of it |
| operator 1: one later disk acknowledges a piece that it cannot use | Held, once. The append was readable without four other peers, ten seconds later. Losses within those seconds were not tried |
| design: starting afresh drops a listener's queue | **Seen once, with no control or test.** 100 records were received, none stored, and the counters were back at 0. The peer ran on through a restore, against the guide. A sibling of 1022 |
| design: fragments are deleted before the note | Held 3 of 3 with every disk at its cap (the third test of that file, which passes). A slow disk was not tried |
| design: a bad renewal stops the next start | Seen once: "cannot use the certificate for clients" |
| design: a visible name is taken for durable | **Not tried.** It needs a failed sync and a loss of power |
| the others | Not tried. They suggest no lost data or wrong answer |

## What held

`ops_load.py` records, `ops_check.py` judges, and `ops_rows.py` has the rows. The checker was not tested on a tampered record.

- **Two judged records,** on 20 and 22 peers: 4,560 acknowledgements, 2,804 answers and 7 recoveries. The checker objected to nothing. 2,792 answers were compared with DuckDB's. All 478 appends that were given up came back exactly.
  - The operator: backup, restore, `recover` after lost logs and past paused voters, drain, remove, revoke, rotated tokens, disks at their caps, old disks, and a file system that really filled. One lost end had seven removals.
  - The faults: kills, SIGTERM, pauses and cuts.
  - The clients: five forms of body, a fenced sender, killed and resumed loads, the PostgreSQL port, syslog and NetFlow v5. The fenced sender is told of restores, so the record does not show find 1.
  - Four queries got `too_large`, as they had forced ranges beside full disks (1080).
- **A third record** had `ops_probes.py` too. **The checker was not run on it.** Its clients' own checks all held, but for five `unauthorized` just after a recovery or a restore had undone tokens.
- **`ops_machines.py`,** once, under a light load. Its probes for 160, 161, 34, 102 and 231 had mistakes of mine. I edited them, and did not run them again.
- **The upgrade, once and with no load:** 51 rollups over odd expressions agreed with the rows. Four retries got their first replies, also after `ADD COLUMN`. Expired rows came back, and an old snapshot kept its answers.

## Leads

- `ops_load.py --upgrade N` is written, and has never got as far as the upgrade.
- An HTTP head of 140,000 bytes got 200, where 59 says 128 KiB (once).
- From the code: a second `recover` that cuts back forgets a whole producer, with its fence and its note (`Producers::forget_after`). A sender that goes on from its note would send kept rows again.
- A guess: a restore or a recovery may let a spent invitation work again (65).

## All 242 promises

107 held, 6 are broken and 129 are unchecked. Of the last record's 153 unchecked promises, 92 were tried and 61 were not.

"Held" means that the part which was tried held. A *probe* tried one or a few cases, often of one clause. The last column is my reading of the list of known bugs. Those were not run again, and they stand whatever the second column says.

| promise | here | known bugs against it |
| --- | --- | --- |
| 1 | held (record) | 1003, 1006, 1007 |
| 2 | unchecked |  |
| 3 | held (record) |  |
| 4 | held (record) |  |
| 5 | held (record) | 1057 |
| 6 | unchecked |  |
| 7 | held (probe) |  |
| 8 | held (record) |  |
| 9 | held (record) | 1002 |
| 10 | held (record) | 1030, 1032 |
| 11 | held (record) | 1032 |
| 12 | held (record) | 1034 |
| 13 | held (record) | 1030 |
| 14 | held (record) | 1033, 1046 |
| 15 | held (record) |  |
| 16 | held (record) |  |
| 17 | held (record) |  |
| 18 | **broken** (find 2) | 21, 79, 1019 |
| 19 | unchecked |  |
| 20 | held (record) | 82 |
| 21 | unchecked |  |
| 22 | unchecked |  |
| 23 | unchecked | 72, 424, 1073, 1074, 1082 |
| 24 | unchecked |  |
| 25 | unchecked | 76 |
| 26 | unchecked |  |
| 27 | unchecked | 428 |
| 28 | unchecked | 73, 1008 |
| 29 | held (probe) |  |
| 30 | unchecked | 1007 |
| 31 | held (probe) |  |
| 32 | unchecked | 1004, 1035, 1070 |
| 33 | unchecked | 1112 |
| 34 | unchecked | 1041, 1078 |
| 35 | **broken** (find 3) |  |
| 36 | unchecked | 1004 |
| 37 | unchecked |  |
| 38 | unchecked | 79, 1019 |
| 39 | unchecked |  |
| 40 | unchecked |  |
| 41 | held (record) |  |
| 42 | unchecked | 1010 |
| 43 | held (record) |  |
| 44 | held (probe) | 1042 |
| 45 | held (record) |  |
| 46 | unchecked |  |
| 47 | unchecked | 1113 |
| 48 | held (record) |  |
| 49 | held (record) |  |
| 50 | held (probe) | 248 |
| 51 | unchecked | 206, 1083 |
| 52 | held (record) | 1059 |
| 53 | held (record) | 206 |
| 54 | unchecked |  |
| 55 | unchecked |  |
| 56 | unchecked |  |
| 57 | held (record) | 1072, 1080 |
| 58 | held (probe) | 85, 409, 1079 |
| 59 | unchecked |  |
| 60 | unchecked |  |
| 61 | unchecked |  |
| 62 | held (record) |  |
| 63 | held (probe) |  |
| 64 | unchecked | 53, 1100 |
| 65 | unchecked |  |
| 66 | held (probe) |  |
| 67 | held (record) | 1054 |
| 68 | held (probe) | 1022 |
| 69 | held (probe) |  |
| 70 | **broken** (find 1) | 1001 |
| 71 | held (probe) |  |
| 72 | unchecked |  |
| 73 | unchecked |  |
| 74 | unchecked |  |
| 75 | unchecked |  |
| 76 | held (record) |  |
| 77 | held (record) |  |
| 78 | held (record) |  |
| 79 | held (probe) | 1104 |
| 80 | unchecked | 57 |
| 81 | unchecked |  |
| 82 | unchecked |  |
| 83 | unchecked | 1021 |
| 84 | held (record) | 1012, 1014-1016, 1058 |
| 85 | held (record) |  |
| 86 | held (record) |  |
| 87 | unchecked | 1111 |
| 88 | held (probe) | 1009 |
| 89 | held (probe) |  |
| 90 | unchecked |  |
| 91 | held (probe) |  |
| 92 | unchecked |  |
| 93 | unchecked |  |
| 94 | held (probe) |  |
| 95 | held (record) |  |
| 96 | unchecked | 1036-1038, 1059, 1114 |
| 97 | unchecked | 1011, 1059 |
| 98 | held (record) |  |
| 99 | unchecked | 1100 |
| 100 | held (record) |  |
| 101 | held (probe) | 1043 |
| 102 | unchecked |  |
| 103 | unchecked |  |
| 104 | unchecked |  |
| 105 | unchecked |  |
| 106 | unchecked | 1005, 1019 |
| 107 | unchecked |  |
| 108 | held (probe) |  |
| 109 | held (record) | 334, 1003, 1032 |
| 110 | unchecked |  |
| 111 | unchecked |  |
| 112 | unchecked |  |
| 113 | held (probe) |  |
| 114 | held (record) |  |
| 115 | **broken** (find 2) |  |
| 116 | held (record) |  |
| 117 | held (probe) |  |
| 118 | unchecked |  |
| 119 | unchecked | 1116 |
| 120 | unchecked |  |
| 121 | held (probe) |  |
| 122 | held (probe) |  |
| 123 | held (probe) |  |
| 124 | held (probe) | 1049 |
| 125 | held (probe) | 1002 |
| 126 | held (probe) |  |
| 127 | unchecked |  |
| 128 | held (probe) | 1031 |
| 129 | held (probe) |  |
| 130 | held (record) | 1034 |
| 131 | held (record) | 1033 |
| 132 | held (record) | 1031 |
| 133 | unchecked |  |
| 134 | held (probe) |  |
| 135 | held (probe) |  |
| 136 | held (record) |  |
| 137 | held (record) |  |
| 138 | held (record) |  |
| 139 | held (record) |  |
| 140 | held (record) |  |
| 141 | held (record) | 1045 |
| 142 | held (record) |  |
| 143 | held (record) |  |
| 144 | held (probe) |  |
| 145 | held (probe) |  |
| 146 | unchecked |  |
| 147 | unchecked |  |
| 148 | held (probe) |  |
| 149 | held (probe) |  |
| 150 | held (record) |  |
| 151 | unchecked | 21 |
| 152 | held (probe) |  |
| 153 | unchecked |  |
| 154 | unchecked |  |
| 155 | unchecked |  |
| 156 | unchecked | 1115 |
| 157 | unchecked | 1040 |
| 158 | unchecked |  |
| 159 | unchecked |  |
| 160 | unchecked |  |
| 161 | unchecked |  |
| 162 | unchecked |  |
| 163 | unchecked |  |
| 164 | unchecked |  |
| 165 | unchecked |  |
| 166 | unchecked |  |
| 167 | unchecked |  |
| 168 | unchecked |  |
| 169 | unchecked |  |
| 170 | unchecked |  |
| 171 | held (probe) |  |
| 172 | unchecked |  |
| 173 | unchecked |  |
| 174 | unchecked |  |
| 175 | held (probe) | 1017 |
| 176 | unchecked | 1081 |
| 177 | held (probe) |  |
| 178 | unchecked |  |
| 179 | unchecked |  |
| 180 | unchecked |  |
| 181 | held (probe) |  |
| 182 | unchecked |  |
| 183 | unchecked | 1013 |
| 184 | unchecked |  |
| 185 | unchecked |  |
| 186 | unchecked |  |
| 187 | held (record) |  |
| 188 | held (probe) |  |
| 189 | unchecked |  |
| 190 | held (probe) | 1085 |
| 191 | **broken** (find 4) |  |
| 192 | unchecked |  |
| 193 | unchecked |  |
| 194 | unchecked | 1110 |
| 195 | unchecked |  |
| 196 | unchecked |  |
| 197 | unchecked |  |
| 198 | unchecked |  |
| 199 | unchecked | 76, 1084 |
| 200 | unchecked | 1023 |
| 201 | unchecked |  |
| 202 | held (probe) |  |
| 203 | unchecked |  |
| 204 | unchecked |  |
| 205 | unchecked |  |
| 206 | unchecked |  |
| 207 | unchecked |  |
| 208 | unchecked |  |
| 209 | unchecked |  |
| 210 | unchecked |  |
| 211 | held (probe) |  |
| 212 | unchecked |  |
| 213 | unchecked |  |
| 214 | unchecked |  |
| 215 | unchecked |  |
| 216 | held (probe) | 1048 |
| 217 | unchecked | 1111 |
| 218 | held (probe) | 1047 |
| 219 | held (probe) |  |
| 220 | held (probe) | 1055 |
| 221 | held (probe) |  |
| 222 | held (probe) | 1050-1052 |
| 223 | unchecked | 1053 |
| 224 | **broken** (1054, probably: one flow twice in each record) | 1054 |
| 225 | unchecked |  |
| 226 | held (probe) |  |
| 227 | unchecked |  |
| 228 | unchecked |  |
| 229 | unchecked |  |
| 230 | held (probe) |  |
| 231 | unchecked |  |
| 232 | unchecked |  |
| 233 | unchecked |  |
| 234 | held (record) |  |
| 235 | held (record) | 1039 |
| 236 | held (probe) |  |
| 237 | held (probe) |  |
| 238 | held (probe) | 1117 |
| 239 | unchecked | 1118 |
| 240 | held (probe) |  |
| 241 | unchecked |  |
| 242 | unchecked |  |
