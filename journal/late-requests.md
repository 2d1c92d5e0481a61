# Requests that may be late

Version 4 [deletes the guess](undated-requests.md) that this describes.

A client gives up on a request and goes on. The request arrives later, and puts old rows into the next table of a name ([265](bugs/265-append-outlives-its-table.md)), or replaces 90 days of retention by one ([285](bugs/285-late-change-undoes-a-later-one.md)).
Tickets and `table_id` end that, but curl and PostgreSQL's drivers send neither. The scenario `late-and-unmarked` broke promises 1 and 19 in run after run.

## What can be known

The first hope was a proof that the client is still waiting, which would cost live clients nothing: send `100 Continue` or a notice, and watch for the reset.
It turned out that peers have most of that already, since a hang-up cancels a statement while it reads the latest snapshot. Of 100 drops on each port whose senders closed the connection at once, f03f0682 obeyed none.

The requests that are left keep their connection open and read the reply, as a proxy does. The scenario's even open it late. Such a request has the same bytes, timing and behaviour as a live one from curl.
The one difference is that somebody sends a live request again. So every remedy must refuse some live requests once, and the design is about making those few.

| option | stops | cost to live clients | |
| --- | --- | --- | --- |
| Probe the client's socket | little more than today | none | not built |
| Obey, and leave it to the [trash](trash.md) | nothing, but a drop can be taken back for a day | none | kept for the rest |
| Date a request by its connection's last reply | all that waited on an open connection | a retry, if another connection changed the same thing meanwhile | **chosen** |
| Date a first request by the connection's opening | not the scenario's. It also races with the peer's `accept` | a retry if the peer's view lags | not built |
| Refuse once any change of a thing that changed lately | all of the scenario's | `CREATE`, `ALTER`, `DROP` with curl fails at its second line | not built |
| The same, but only where harm is at stake | all of the scenario's | see below | **chosen** |
| Redirect, in place of a refusal | the same | curl without `-L` prints nothing and seems to succeed | not built |
| Refuse a copy of a dropped table's last append for a day | every such copy | a producer that retries as documented is stuck for a day | not built |
| Refuse that copy once | the first copy, and those on their way with it | one retry | **chosen** |

Only the chosen options were built. The others were weighed by reasoning.

## The design

Each request gets a snapshot that it was sent after: what its peer had heard of at the connection's last reply, or a minute before an HTTP connection was opened. A PostgreSQL login ends with a reply, so psql on a new connection proves itself.
The catalog has no clock for this, and needs none.

Before a change without a ticket, the peer proposes `Vet`, much as it redeems a ticket. That costs one more commit, and leaves every older command as it was, so old logs replay unchanged.
The catalog refuses the change if it would undo something since that snapshot, and notes the refusal. A copy that arrives after the refusal is obeyed, at any peer. [docs/http.md](../docs/http.md#late-requests) lists the cases.

- A table's first creation does not count as something to undo.
- A drop or a view's text is doubted only if rows have come since the change that it would undo. Until then a late drop takes nothing that was stored in trust of that change.
- A shorter retention is doubted without rows too. Nothing would show it until rows had gone.
- An addition is doubted only after a pause, and only against a drop. Before, additions were never doubted, which gave two of the scenario's violations.
- The first guess was that appends need no new record, since a table in the trash keeps its producers. But `late-and-unmarked` runs with a trash of 2 s, and on a slower run two copies came after the purge and were stored.
  So a drop now notes each producer's last append apart from the trash, up to 32,768 in all. A first form noted only the digest of the body, and let the same rows pass in other bytes. A producer that sends all its appends again, in steps of one, is never refused.

## Purges

A purge is refused once if a table, a recovery's rows or suddenly expired rows went into the trash since it may have been sent ([680](bugs/680-late-purge.md)). `RESUME EXPIRY` is if the hold began since. Two other rules were rejected by reasoning:

- Count all expired rows. Under a short retention more expire every second, so each retry after `Retry-After` would meet new ones and be refused again.
- Obey, but spare what is younger than the request may be. `DROP TABLE` and `PURGE TRASH` with curl would then report success and free nothing.

## What it costs

- 300 shorter and shorter retentions, each through a new login at the next of 28 peers: none was refused. A peer whose view lags by more than a login would refuse one.
- Of about 500 older tests that append or change tables, 34 met a refusal, 24 of them in one file that remakes its tables for each case. None met a refused append. `Cluster.ask` now sends such a change once more.
  That blinded three older tests which show that a live change is *not* refused, so those send theirs only once.
- The promise check's workload remakes tables and changes retentions and views every few seconds, under appends, each on a new connection. In two runs, 32 of 107 and 51 of 172 of its attempts got `overloaded`. It retries, as it always did.

So a curl script without `--retry` that alters a table, loads it and drops it within a minute gets an error that it did not get before. That very order of requests is one of the scenario's races.

## What still passes for new

- A request that a proxy held for over a minute, or passes on over a connection that has had a reply since.
- A second late copy that arrives after the first was refused.
- A late drop or view if no rows have come since the later change, and a late drop of the first table of a name.
- A copy of an append that was not its producer's last, or had no producer. It adds rows to the new table, but can no longer make another append's rows vanish.
- A late purge of rows that expired meanwhile only because time passed.
- `UNDROP`, drops of rollups, and the orders about tokens, peers and producers. These are guarded against pauses only.
