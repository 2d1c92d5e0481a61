# 1702. A zero in one field hid the value in its alternative

**Fixed.** A search of other projects' bug reports found it. Incoming counts of 0 beside 5,000 outgoing bytes gave 0 bytes. VLAN 0 hid tag 7, and ports in fields 180 to 183 were NULL.

**Cause.** The first field that the template had was taken, also if it held the 0 that means "does not apply".

**Fix.** `Fields::number` takes the first that is not 0, which also mends interfaces and samplers. The type of service and durations do likewise. A count of 0 gives way only to one that means the same:
a delta of 0 beside a total is that of an idle flow, whose total would count it again.

**Tests.** `tests/listeners/test_values_in_another_field.py`, and `crates/collector/src/parse/tests/counts.rs`.
