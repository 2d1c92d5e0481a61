# 3074. `UNDROP` of a look-up table's former version ends its old snapshots

**Open.** An independent review ran `UNDROP TABLE routes AS before`. Queries of `routes` at that version's snapshots then got `unknown_table`, though "bringing rows back changes no earlier answer". No answer is wrong, and the rows are in `before`.

**Cause.** Old snapshots find a version by its record in the trash (`records::replaced`), and `UNDROP` takes that record out.

**Left to try.** The table that comes back would have to keep the version's name, dates and heir, through later appends, drops and replacements. That is a new stored field, and has not been built.

**Test.** `lookups/test_snapshots_of_a_restored_version.py`.
