# 45. One very long string took peers to 900 MiB, and broke queries on its column for good

**Fixed.**

An append took a string of 64 MiB, though an operation of a query makes at most 4 MiB, and a member holds its slice's strings several times over to seal or scan them.

A string of over 4,000,000 bytes is now `too_large`, with its line and column. So is an append that gives one slice over 11 MB of strings, where it was 70.
A scan asks for room before it reads more strings than a usual stripe has, and a stand-in reserves room for ten such slices.

**Cost.** Those two limits. Strings that were stored before stay as they are. An expression that doubles a string near the limit still gets `too_large`.

**Tests.** `test_memory_of_long_strings.py`, `test_long_strings.py`, and the one of a long string in `test_hostile_appends.py`. The scans in `test_long_strings.py`
were of one string of 60 MiB, which is now refused. They are of as many bytes in the longest strings, with nearly as many bytes in a slice as is allowed.
They guard that limit, and passed before the fix too.

**Attacked.** Four bodies full of long strings were scanned by eight queries at once, of four kinds, also with four peers dead. The answers were right or `overloaded`, and no peer passed 231 MiB.
