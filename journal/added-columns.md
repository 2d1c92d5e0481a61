# Adding a column

## The problem

Committed symbols never change (invariant 3), so the older rows cannot be given the column. A lane that is not stored reads as zeros, and a zero in the
NULL lane means "has a value". Left alone, the older rows would have read as 0 and as empty strings, and `count(c)` would have counted them all.

## Options

| | |
| --- | --- |
| rewrite the stripes | breaks invariant 3, and moves all the data |
| note in each zone or stripe how many columns it has | Every reader must then consult the directory, which most columns never load. The coded route would sum some zones and count others. A writer with an old view must be refused, or close the stripe |
| **in an added column, let that lane mark the values** | chosen |

Zeros then mean NULL, at data and parity slots alike. Sealing, repair, digests and the stored format do not change at all, and one stripe may mix appends
with and without the column. Four places know of it: the encoder, two in the reader, and the coded route's count. It costs a lane of ones where the column has no NULLs.

## Views that lag

A relay tells members the *earliest* snapshot that sees the same rows, so that they need not catch up. A column can be newer than all those rows, and than the
query's own snapshot. So rounds and scans also name the snapshot of the table's last new column. Raising the scan's own snapshot to that would have been
simpler, and wrong: members cut sealed stripes by it.

## Invariant 1

The rotation depends on the number of families, so a new family would move every slot. The column therefore joins an old one, and the rule of who is blind to what is untouched.
A table of two columns thus keeps two families, whose parity tells more ([privacy.md](../docs/privacy.md)).

Two rules count columns and not families: the refusal of a `GROUP BY` on every column, and what a rollup with short buckets must leave out.
Adding a column would have opened both for the older rows. They now go by the columns that the table was made with.

## `recover`

If `recover` gives up an `ADD COLUMN`, no stripe that it keeps may have that column's lanes. So the `ALTER` closes the table's open stripes
([bug 23](bugs/23-column-numbers-reused.md), [bug 60](bugs/60-no-repair-after-lost-column.md)).
