# 57. One disk holds a complete record, and a rollup or a cast gathers whole records

**Partly fixed.**

**Mended.** Of three families, slot 0 stores a lone row's first family and the parity of its second. If the third was only the time, which every directory has to the minute, that disk had the
whole row. A new table's families are now ordered so that the third is never only the time and index columns. Tables that exist keep their order, since their fragments are placed by it.
A declared rollup whose keys and aggregates name every column is refused: its builder was sent every record with a unique key, with nobody asking. And the guard against grouping by every column now
sees through casts that lose nothing, and through `AT TIME ZONE`. Those two refusals are the only cost.

**Sparse parity cannot be mended by placement.** Take two families, A and B, each with ten data slots and four parity slots among the same 14. If their parity slots are the same four, each of those has both
values of a lone row. If not, some slot stores B's parity and A's data of some row. When that row's B is the only one in its line that is not NULL, the parity is that value, scaled. So while a line has ten rows, every
placement gives some disk a record. A third family closes the gap only if it is secret, so the same holds for a time and two values, to the minute.
One other placement was built, and undone: two families one slot apart, and not seven. The test of a mostly NULL column passed with it. But four disks then showed both values of a lone row, which none does without it.

**Another format could mend it, and none was built.** With two families only slices 3 to 6 share a disk with the other family's parity. Lines of six rows that left those empty would give no disk a record, for a fifth more disk.
Or a line's NULLs could be stored as random symbols that add up to zero, which sums survive, at the price of a full word for each NULL. But that rows fill a line from slice 0, and that a NULL is 0, is
built into the directory, the heaps, the rule of sight for two families and every reader. Tables that exist would keep the leak.

**Nor can a time and one value.** For sums to be decoded, any ten members must be able to say which rows a query's window and a table's horizon take in, so all 14 have the zones' times, and one of them stores
the value. Coarser bounds would only change the minute for another unit, and with none, a live log's row would still be dated by its arrival. It is a complete record when the row is alone in its zone and the seconds are known or zero.

**Encrypted disks were weighed too.** With the key at other peers, as for a listener's totals, a revoked thief would read nothing. But a fragment would then be lost with its keepers, so five dead disks could take more than five fragments.
A peer that reaches no five others could not even say what it holds. And the peer itself would still have the record, which is what the promise is about. It was not built.

**Aggregates of single rows.** In `SELECT a, sum(b), max(c) ... GROUP BY a`, a key that only one row has is that row's record. Three tests in `crates/peer/tests/privacy` show who gets it, and are expected to fail.

- *The root.* The records are the answer, which must be exact. No fix is possible, short of refusing every `GROUP BY` that may have a group of one row.
- *A relay,* also for groups that a `LIMIT` or a `HAVING` then drops. A group's rows are spread over slices and groups of peers, and nobody knows that it has one row until its states have been brought together under its key. Only merging
  under encrypted keys, or on secret shares, would avoid that, and every route and round would change.
- *A lead,* if the keys and one measure name every family. Doing such tasks apart ([bug 56](56-blind-leads.md)) would send all their groups to the relay. That gathers at one peer the records that are now spread over ten, and mends nothing.

**The other exceptions of docs/privacy.md.** The promise is that no peer stores a complete record, or is sent all its families, through appends, retries, queries and repair. Each of these breaks it, though in none does a peer
that follows the protocol have a whole record in its files or its memory at one time. They were read, and not brought about.

| exception | why it is not mended |
| --- | --- |
| Two slots sent on a retry | Without a producer, nothing tells that the rows are the same. With one, the peer would have to be asked before each piece, and remember every failed attempt for ever, also over the loss of its disk |
| An outsider that stood in becomes a member | It would take a commit to the catalog before an outsider is shown a stripe. That peer could then take only one slot of it, so a query would use up the spares that repair needs ([bug 73](73-spares-used-up.md)) |
| A second slot after `recover` | The record of the first went with the catalog, and the peer has lost its own. Nobody is left who knows |
| Erased blocks are not overwritten | It follows one of the cases above, and takes a thief who reads the device. Flash and copy-on-write file systems keep old blocks whatever is written over them, so only an encrypted disk helps |
| A rollup that leaves out a column | Its builder is a relay, as above. It gets a complete record only with what it was shown for other work |

Tests: `test_records_on_one_disk.py`, of which two are expected to fail, and `test_sql_against_postgres.py::test_a_cast_that_loses_nothing_does_not_let_records_out`.

**Attacked.** With chains of casts and zones, and four rollups. The guards held; arithmetic and casts that lose something pass them, as documented. The order of families was not attacked.

**What is left.** One disk can give away a whole row if a table has only two families, or only two besides the time. That takes rows that are mostly NULL, or a row with few others near it in time. A `GROUP BY` whose groups are single rows shows those rows to the peers that merge them. A peer that secretly keeps all that it is sent can [piece some rows together](../../docs/privacy.md#where-a-complete-record-does-exist).
