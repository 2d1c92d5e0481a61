# 57. One disk holds a complete record, and a rollup or a cast gathers whole records

**Partly fixed.**

**Mended.** Of three families, slot 0 stores a lone row's first family and the parity of its second. If the third was only the time, which every directory has to the minute, that disk had the
whole row. A new table's families are now ordered so that the third is never only the time and index columns. Tables that exist keep their order, since their fragments are placed by it.
A declared rollup whose keys and aggregates name every column is refused: its builder was sent every record with a unique key, with nobody asking. And the guard against grouping by every column now
sees through casts that lose nothing, and through `AT TIME ZONE`. Those two refusals are the only cost.

**Sparse parity cannot be mended.** Take two families, A and B, each with ten data slots and four parity slots among the same 14. If their parity slots are the same four, each of those has both
values of a lone row. If not, some slot stores B's parity and A's data of some row. When that row's B is the only one in its line that is not NULL, the parity is that value, scaled. So every
placement gives some disk a record. Only a secret mask could hide it, and parity must be the plain weighted sum for sums to be decoded from any ten replies. More slots for a group would be another design.
A third family closes the gap only if it is secret, so the same holds for a time and two values, to the minute.

**Nor can a time and one value.** Any ten members must be able to say which rows a query's window and a table's horizon take in, so all 14 have the zones' times, and one of them stores
the value. Coarser bounds would only change the minute for another unit. It is a complete record when the row is alone in its zone and the seconds are known or zero.

**Not tried.** These were read and never seen, and in none does a peer that follows the protocol hold a record at one time: two slots sent on a retry, an outsider that later becomes a
member, and a second slot after `recover`. Each needs a lasting record of all that every peer was shown, which [blind-families.md](../blind-families.md) rejects. Erased blocks are not overwritten.
Keys and one measure that name every family between them still have a lead that is blind to the measure ([bug 56](56-blind-leads.md)).
A root must read the groups of one row that are its answer. A rollup that leaves out a column may still show its builder the rest of a row. docs/privacy.md lists them all.

Tests: `test_records_on_one_disk.py`, of which two are expected to fail, and `test_sql_against_postgres.py::test_a_cast_that_loses_nothing_does_not_let_records_out`.

**Attacked.** With chains of casts and zones, and four rollups. The guards held; arithmetic and casts that lose something pass them, as documented. The order of families was not attacked.
