# 1821. Padding after the last sFlow sample dropped the whole datagram

**Fixed.** Reports on other collectors say that Brocade's routers add 20 bytes. With those, 0 of 3 samples were stored.

**Cause.** The list of samples had to end exactly where the datagram did.

**Fix.** Every whole sample within the datagram's count is read, whatever follows it. `malformed` rises once if a sample is cut short, or if a whole one lies past the count.

**Tests.** `tests/listeners/test_bytes_after_sflow_samples.py`, and `crates/collector/src/parse/tests/mod.rs`.
