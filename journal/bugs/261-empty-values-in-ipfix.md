# 261. An empty value in IPFIX loses the rest of its set, uncounted

**Fixed.**

**How it showed.** Found by a tester of the clients, with no fault. Of 30 flows in one set, the second had a name of no length. One was stored, and no counter moved for the other 29.
Such a name in a record of options lost the rate of sampling, and flows were stored a thousand times too small. That breaks promises 68 and 69.

**Cause.** The library refuses a variable length of 0, which is valid, and then gives the records so far as if they were all. It did the same for any record that it could not read. The fix of [bug 27](27-listeners-wrong-and-uncounted.md) only checked that there was a first.

**Fix.** Templates and records are now cut by `collector/src/parse/sets.rs`, which had to follow the templates anyway. Only a value's bytes were ever used. What is left of a set, and is no padding, counts as `malformed`.
A template that is refused now ends only its predecessor, and not the exporter's others. It costs nothing.

**Tests.** The last three in `test_listener_losses.py`.
