# Why each cache has a complete key

Bugs 1030 and 1032 were of one kind: a name left something out, so one thing passed for another. To find the rest, the code was searched for every
`host::Cache`, every map or cell behind a lock, every field that is not serialized, every hand-written equality, and every call of a hash function.
This was done by reading. Hashes that only spread load or check bytes are left out.

A key is *complete* if all that its value depends on is in it, or cannot change while the entry lives. Digests of 64 bits are trusted against accidents.

## Kept for one query

A query reads one snapshot, and its id has 48 random bits. So with that id, a name need only tell apart what one query asks.

| what | its key | why that is enough |
| --- | --- | --- |
| a task's result (`query::partials`) | query, job, share, slice, hourly, part, pass | `Portion::name` takes the whole request apart, so a new field does not compile until it is placed. What it leaves out says only who works, and when. A screened result also remembers its ranking (`Scanned::lack`) |
| a rollup's decoded result | query, job, group, builds, readings, pass | It is the whole request |
| a screened task's pools | the task's name | They depend on its rows and keys, and on no ranking |
| a dealt task (`query::shelves`) | the task's name, and the keys that it was dealt by | A deal has all groups, so the range is only a question to it |
| lengthy tasks, turns, and the peers that a cell avoided | the task's name, or the job and the pass | They choose how work is cut and who does it, and hold no values |
| a gather that is read twice (`sql::run`) | the whole aggregation and its joins, compared in full | A literal double is compared by its bits. An answer of "too many groups" is not given to a reader that needs them all |
| a join's shares (`sql::join::union`) | the whole job | The branches are fixed for the union that holds them |
| a leaf of a plan (`sql::gather::Leaf`) | its number | Each reading of a table gets its own, also of one CTE |
| an errand (`sql::ranges`) | the aggregations, their splitting keys, the plan's text, what is wanted | The other peer plans the same text, session and time at the same snapshot. The digest only picks the region, and stops a program that plans otherwise |
| a coded reply (`query::quorum`, `rebuild::scan`) | group, slot, and a digest of the whole question | The question names each stripe or build |

## Kept between queries

| what | its key | why that is enough |
| --- | --- | --- |
| a look-up table's rows (`query::root::lookups`) | table id, when its columns last changed, the snapshot of its last append | Its rows never expire, and a replacement has a new id. A root whose view is older than the query uses the query's snapshot |
| a large map (`query::maps`) | SHA-256 of its contents | Readers choose the contents, so the digest is one that nobody can make collide |
| maps made of a look-up table | that table's key above, and the serialized recipe | The maps are made from the recipe and the rows alone |
| rebuilt columns, and the stash (`rebuild`) | stripe name, position, column | Symbols follow from the appends, which the name lists. An entry of some lines says which, and serves no others |
| a holder's Bloom filters at its stand-in | the same | They are also dropped at a `recover`, since a wrong one would hide rows |
| a rollup's sheets (`query::rollups::store`) | the build's id | It is drawn at random, so no restore gives it out again. A file also names its slot, and is dropped in another |
| files, directories, joined pieces, filters and strays (`store::caches`) | a generation | Each copy of a fragment gets the next number, and the caches end with the process that counts |
| the stripes that a chain covers (`records::rollups`) | the chain that holds it | A changed chain is made anew. It only chooses what to build |
| a view's feeders and zones | the view that holds them | They are forgotten when its cells or peers change (`records::change`) |
| that a voter's file is sound (`consensus::raft::checked`) | inode, length, time of change | A file that changed within the clock's step has no such key, and is read |

A prepared statement is only its text, so no plan is kept. Its digest of columns has just what a client reads rows by: their names and types.

## Short names

| name | of what | what it leaves out |
| --- | --- | --- |
| a stripe's | id, and each append's random id and snapshot | Nothing. Folded, it keeps 39 bits. One that was folded before version 3 is [bug 1032](bugs/README.md) |
| an edition | the table, and the count and a digest of its columns and labels | The table's name, which no symbol depends on |
| a producer's append | each column's number, values and NULLs | Columns that are all NULL, so that `ADD COLUMN` does not change it |
| an append's body | its bytes, `epoch` and `ignore` | The content type. It only marks a request as a possible copy |
| a producer's `INSERT` | its text and its parameters' values | The parameters' declared types. The same sequence, text and values are a retry whatever a driver declares |
| a load's progress | a chain of SHA-256 over its chunks | `--epoch` and `--ignore`. A load that stopped for want of one must be able to go on with it, so they hold for the rows that are still to be sent |
| a listener's files | its table and address | Nothing, now that the trail of syslog by TCP has its own extension |
| a datagram in the trail | sender, header, length and 16 bits of its contents | The other bits, which would confirm a guess at a record. With none, a restarted sFlow agent's datagrams passed for copies |
| a flow with running totals | its key fields, and apart from them those that may be keys | Its measurements |

One change nearly altered a stored name. Marking a binary `timestamptz` with `+00` as it was decoded would have changed the digest of an `INSERT`, and failed a retry across the upgrade. The mark is added later.
