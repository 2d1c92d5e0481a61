# 1216. A stand-in for long strings can pass its memory

**Fixed.** A whole run of the tests found it: one peer took 278 MiB against a limit of 256. The same test had passed in the three runs before.

**Cause.** The fix of [bug 424](424-stand-ins-wait-for-each-other.md) was suspected, wrongly. The peer was no stand-in but the holder of the heaviest slice, and with no peer dead it took 271 MiB, in the first second of eight queries.
A step asked for room to read a long heap, 43 MB here, but had none set aside. Steps that began together on different threads were all given the same room.

**Fix.** A step that will read very long strings reserves that room before it goes to the compute pool (`rebuild::room`). Two such steps run at a time, and the others queue, so they do not use up their wait for room.
That now also covers a usual heap with so few rows that one batch has all of it. In six runs of the test the peak was 192 to 206 MiB, where five had given 196 to 251.

**Cost.** A peer scans such stripes on two threads at most.

**Tests.** `only_two_steps_at_a_time_read_very_long_strings`, and the last two tests of `test_long_strings.py`, which failed only now and then.
