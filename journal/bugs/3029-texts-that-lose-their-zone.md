# 3029. Texts that the cluster writes lose their zone, and a local time is shown with a `Z`

**Fixed.** Independent testers of the clients and of the console found these:

| what happened | cause | fix |
| --- | --- | --- |
| A view that was made again from `pg_views` counted by UTC's days | its definition was only the query | It begins with `WITH (time_zone = ...)` where `SHOW CREATE VIEW` names a zone, and `CREATE VIEW` takes that after `AS` too |
| In Oslo, the text from `SHOW CREATE TABLE` made another rollup, and the one that `EXPLAIN` advised did not serve its query | a rollup's expressions are in UTC, and were read in the session's zone | `CREATE ROLLUP` takes the same option. The text has it if binding it in another zone reads that zone |
| Tokyo's midnight was shown as `2027-01-04T00:00:00Z` | JSON gives every `TIMESTAMP` a `Z` | The binder knows which are local, and their columns now say so. The tables of the console and the shell show those without the `Z`. A chart of instants names its zone |

An offset on each constant would not have been enough for a rollup, since `date_trunc('day', at)` and `at::DATE` read the zone too.

**Cost.** A definition with a zone is no query by itself. A peer of version 4 refuses both new spellings as `bad_sql`.

The rollups of `SHOW TEXTS` are written by the same code, when they are dropped. `load --create` is in a file of its own, bug 3281.

**Left as documented.** JSON and CSV keep their `Z`, since programs parse it. A view in UTC that is shown in UTC names no zone.

**Tests.** `tests/times/test_texts_keep_their_zone.py`, and `tests/clients/test_the_console_does_not_mislead.py`.
