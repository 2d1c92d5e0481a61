# 49. Small Arrow bodies took hours of a thread, or 1 GiB

**Fixed.**

**Time.** The library checked the UTF-8 of each of millions of views of one long string, and we converted a whole dictionary again for each batch. Views are now
read as bytes, and a dictionary is left as it is. A string is checked where a row uses it, and all that is read so is counted against one limit. A message's
own parts can share their bytes too, and are held to 16 times its length.

**Memory.** 224 bytes can declare 8 million NULLs, and were admitted by their length, 256 at a time. CSV and JSON that leave out hundreds of columns did the same.
Every body is now decoded within a *room* of four times its length and 512 KiB. One that needs more waits for a share of one more budget, and is read again with
four times the room. From 64 MiB it is alone in that budget. One such append may still pass the limit at its writer for a moment, as docs/operating.md says.

**Cost.** An append has at most 16,777,216 rows. A body that grows much is partly read several times, and may get `overloaded` beside others of its kind.

**Tests.** `test_string_views.py`, the first of `test_costly_bodies.py`, and in `test_hostile_appends.py` those of a few hundred bytes, of hundreds of columns and of a
large dictionary.

**Attacked.** Read, and ordinary views, dictionaries with NULLs and compressed batches were appended. Nothing found.
