# 2600. A sound copy does not bring back a spool file's damaged middle

**Open.** It was found by reading, while [bug 2580](2580-a-copy-that-lacks-a-spool-file.md) was fixed.

A file is one append. So its count passes a damaged chunk that comes before a sound one, and a sound copy of the disk then takes those records for stored. They are counted as `damaged`.
An append for each sound part would keep them, for one more producer at each damaged place. So a design can end it, and it is no limit. It has not been reproduced.
