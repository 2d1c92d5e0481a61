# 43. Labels filled every peer for good

**Fixed.**

One table of 512 string columns left every peer at up to 400 MiB, also after a restart. Labels were capped for each column, and not in all.

The catalog now has one budget of 16 MiB for them, of which a table may hold no more than it leaves free. Writers look at it too, and propose nothing when it is
spent. The definitions of rollups had no cap either, and have one of 16 MiB.

**Cost.** Beyond about 45,000 labels in a table, or 90,000 in all, new strings are stored as they are: more disk, and slower scans. `DROP TABLE` gives the room back.

**Tests.** `test_labels_do_not_fill_every_peer_for_good` in `test_hostile_appends.py`, and `the_definitions_of_rollups_do_not_fill_every_peer` in the catalog.

**Attacked.** 24 tables of 16 columns were offered 786,000 labels of 2 to 250 bytes, through four peers at once. Every table gave the right counts, and a peer had 65 MiB after a restart.
