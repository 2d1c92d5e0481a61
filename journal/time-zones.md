# Time zones

**The problem.** The port answered in UTC whatever zone a client gave at login, and JDBC gives one unasked. Two checks, 259 lines, refused some expressions whose value the zone would have changed, and testers kept finding others
([bug 1046](bugs/1046-silent-differences.md)). Instants left as `timestamp`, so node-postgres in Tokyo read `now()` nine hours early ([bug 1840](bugs/1840-instants-sent-as-local-times.md)).

## Options

| | |
| --- | --- |
| Refuse the login | JDBC outside UTC could not connect |
| Refuse, by types, every use of an instant that a zone could change | Sound and small, but `current_date` and `now()::DATE` would always fail from JDBC. Not built |
| Honour the zone only in constants | Built earlier, and undone: what was converted met a column later |
| Give the zone to the evaluator | Jobs, rollups and their digests would each need a new format |
| **Write the zone into the plan** | Chosen. `sql::typing::zone` wraps each conversion in a call that names the zone, so nothing below the binder changes |

Most of those calls existed for `AT TIME ZONE`, so peers of version 3 run them. Four are new (`expr::functions::zoned`), and wait for the gate where they are not folded away (`sql::gate`).

## Which `TIMESTAMP`s are UTC

A column holds UTC, since appends turn offsets into that. So `ts >= now()` must not shift with the session. PostgreSQL reads every `TIMESTAMP` in the session's zone.

- All of them as UTC would be one line, but `localtimestamp = now()` would be false, and `TIMESTAMP '2027-01-04'::TIMESTAMPTZ` an hour off.
- Only those that read a column in the same expression: a subquery around a constant would change its meaning.
- **Those that are made from a table's column, however far away.** Numbers already carry a *kind* through subqueries, unions and aggregates, so `TIMESTAMP`s got two, `Local` and `Utc`. Where both meet, `Utc` wins, so `coalesce(ts, TIMESTAMP '...')` is UTC in every row.

A date is always local. It has no offset that an append could have removed.

## What keeps a zone

- A **view** stores `SET TIME ZONE '...'; ` before its query. No older view can begin so, which a comment could. A view that does not read the zone is stored as before, so JDBC can make most views during an upgrade.
- A **rollup** holds expressions, which name the zone. Its buckets stay UTC's: one by Oslo's day is hourly, and one by India's is by half hours. Buckets by local days would be 24 times fewer, but need a new format, and serve one zone only.
- An **`INSERT`'s digest** takes in the zone only if the statement reads it. So other statements keep the digests that version 3 stored, and all do [until version 4 is final](bugs/1844-retried-insert-across-an-upgrade.md).
- An **errand** already carried the session's settings. A peer of version 3 plans it in UTC, finds another digest, and leaves it to the root.
- A **`TIMESTAMPTZ` column** is a last variant of `layout::Type`, and is stored as a `TIMESTAMP` is.

## The coded route

Sums by Oslo's day left the coded route: by day and region they moved 454 KB, against 5.7 KB in UTC. `Expr::steady_by` knew zones, and `needs_only_hour_of` did not.
Teaching the second was weighed. But relays and leads each work it out and must agree, so it would need the gate; and it is true only since a zone's last odd offset, which a lead cannot check for a job.
So the relay asks its view for older rows, and where there are none it writes `date_trunc('hour', time)` into the keys and filters (`query::relay::buckets`). One row from before 1895 takes a table's Oslo days off the coded route, unless the query's range leaves it out.
A measure's `FILTER` is not rewritten, since a rollup is matched by its measures as they are written.

## `RANGE` frames

DataFusion adds a distance to the key by itself. Over local times that is PostgreSQL's frame, unless a key is in a repeated hour or just after a skipped one. Such a key is an error, so daily buckets work, and hourly ones with `'1 day' PRECEDING` fail twice a year and say to write hours.

**Tests.** `tests/times/test_random_times_in_zones.py` compares random expressions with PostgreSQL 18 in ten zones, on the peers and at the root. `ZONE_EXPRESSIONS` makes it longer.
