# Freeing rows in one place

Drops, purges, expiry and the end of a salvage each deleted stripes under guards of their own, and each lacked one that another had. All now go through `records::state::free`.
The detector and the leader also share one rule for what may go without an administrator, `Purger::is_due`.

What still needs a stripe is worked out from the records that version 2 stored, so no stored type has a new field.

A purge of a table is not refused while one of its stripes awaits a search, since a peer may be off for long and the operator may need the room. The other stripes go at once. That one stays under a record that nobody sees or can bring back.

Random faults never reached these guards, so `simulate --deletions` has a script for each, and `tests/plant.py` a bug.
Three more guards stand outside the catalog, and have theirs too: a move keeps a file whose tail is still sought, a drain waits for the search, and `remove` spares an unlisted holder.
