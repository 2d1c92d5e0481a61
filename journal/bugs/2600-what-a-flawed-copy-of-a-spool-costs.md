# 2600. A sound copy does not bring back a spool file's damaged middle

**Fixed.** It was found by reading, while [bug 2580](2580-a-copy-that-lacks-a-spool-file.md) was fixed.

**Cause.** A file was one append. So its count passed a damaged chunk that came before a sound one, and a sound copy of the disk then took those records for stored.

**Fix.** Each run of sound chunks is a batch of its own (`Opened::parts`), so a damaged place is a gap like a missing file. A route ends where an earlier sequel began (`Route::reach`), and a search joins the sequels' ranges in any order.
A running listener's batches, inherited files and a companion's counts all go on in a further append from there. Each append names its own counts for a companion, so those needed no change.

**Cost.** One producer for each damaged place. The flawed copy still counts the records as `damaged`.

**Tests.** `test_a_copy_with_a_damaged_middle_leaves_those_records_to_the_sound_disk`, and the model in `collector::spool::backlog`, whose copies now have damaged records.
