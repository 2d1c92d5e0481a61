# 1703. With pmacct's microseconds, flows got the time of their export

**Fixed.** A search of other projects' bug reports found it. With `nfprobe_tstamp_usec`, they also had no duration.

**Cause.** pmacct gives fields 154 and 155 sixteen bytes: seconds since 1970, and microseconds. Only NTP's eight were read.

**Fix.** A field of that length is read in that way.

**Tests.** `tests/listeners/test_values_in_another_field.py`, with the real pmacct.
