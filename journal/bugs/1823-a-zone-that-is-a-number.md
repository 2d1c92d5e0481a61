# 1823. Syslog's zone was stored as the host if it was only a number

**Fixed.** `<13>Jan  6 05:00:00 -03 sw1 app: text` got the host `-03`, the app `sw1` and its time of arrival.

**Cause.** An offset needed its minutes, but many zones have no name other than `+04` or `-03`.

**Fix.** Two digits of hours up to 14 are an offset too, with the year before or after them. No host begins with a sign.

**Cost.** A message without host or tag whose text begins with such a number, as `-12 dBm` does, is read as having that zone.

**Tests.** `crates/collector/src/parse/tests/headers.rs`, and `tests/listeners/test_documented_headers.py`.
