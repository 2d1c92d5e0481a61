# Runs of the promise check

[tools/promises](../tools/promises/README.md) records real peers and clients under faults, and judges the record against the frozen list of promises.
All of these runs were on one machine of 32 cores, which was busy with other work: the load average was between 20 and 370.

| binary | seed | what | passed | answers judged | appends | faults |
| --- | ---: | --- | --- | ---: | ---: | ---: |
| 223aebb | 1101 | all, before any scenario was added | 40 of 41 | 35,294 | 21,642 | 424 |
| 223aebb | 1102 | the first new scenarios, and the self-test | 11 of 12 | 10,073 | 6,050 | 117 |
| 223aebb | 1105, 1106 | `twins`, and five new scenarios | 6 of 6 | 10,605 | 5,765 | 99 |
| ac5adcd | 1107 | all but the last two that were added | 54 of 54 | 70,756 | 41,358 | 767 |
| ac5adcd | 1108, 1109 | those two, and `bad-loads` again | 2 of 3 | 5,316 | 3,470 | 18 |
| d829ac3 | 1110 | all | 55 of 56 | 63,071 | 38,209 | 734 |
| d829ac3 | 1110, 1112 | `refusals` again, and eight scenarios | 9 of 9 | 9,777 | 7,033 | 160 |
| 32db851 | 1113 | seven scenarios, for what had changed since | 7 of 7 | 11,559 | 6,470 | 126 |

No answer was wrong, and no acknowledged row was lost. Four answers could not be judged, since too many appends were in doubt.

## The four failures

- **`listener-and-load`, 1101.** The resumed load of 1,000 appends did not end within 180 s. The load average was about 300, and other appends took 0.8 s each.
  With the same limit it passed on seeds 1107 and 1110.
- **`twins`, 1102.** A slip in the new scenario's own code, which ended it before it tested anything.
- **`bad-loads`, 1108.** The new scenario expected every row before the bad one. `load` stores the appends before the bad row's, and says how many rows those have,
  as [operating.md](../docs/operating.md#loading-files) has always said. The scenario now demands exactly those rows, and that count.
- **`refusals`, 1110.** The new scenario happened to ask a peer to revoke itself. That gets `bad_request` under any token, before the role is looked at, and does nothing.
  The scenario now names another peer, and demands `forbidden` as before.

## Whether the scenarios can fail

With five old disks, one more than is promised, `silent-voters` loses commits of 13 voters, and the judge says so (223aebb, seed 1104).
The scenarios of `recover` that are meant to give something up now check that they did.

The binary of 5201993 fails `silent-voters`, `rotten-voters`, `read-errors`, `reset-retention`, `twins` and `recover-a-column` for the bugs that they aim at (seed 1103).
`removed-peers`, `rotated-tokens`, `dead-disks` and `wide-keys` did not bring out bugs 2, 9, 4 and 72 in it, in one or two runs each. They add load and faults, but only those bugs' own tests show the fixes.
The other new scenarios were not run on it.

## What changed in the judge

It is stricter in that an answer must rest on the tables and the view that its snapshot had, in every scenario, and in that the table with a retention is always read over PostgreSQL too.

It also accepts one refusal that it did not at 5201993: `unknown_table` at a snapshot at which the table did not exist. At f3b1eb3 it accepted the same of a view that had been
replaced since, which was less than promise 18 says. Such a view now answers with its old text ([bug 21](bugs/21-names-at-old-snapshots.md)), and the judge demands that.
Three more tamperings in the self-test hold the judge to just that much.

## Not checked

The sync of promise 2, and promises 7, 24, 30, 56, 58, 59, 63, 64, 69, 80 and 81. Most of 9, 34, 65, 66 and 78, and the parts of others that the list marks, unless
[the check's README](../tools/promises/README.md#beyond-the-frozen-list) names them. No scenario aims at the bugs that are still open.
