# 1056. sFlow rows lacked addresses, a VLAN or the frame's length

**Fixed.** An independent tester of the listeners and of `load` found it.

**How it showed.** PPPoE had no addresses, an unknown VLAN erased the tag's, a frame's record was not counted, and a source at home had AS 0.

**Cause.** Each was a form that the parser did not read.

**Fix.** It reads them. The source AS 0 stands for the router's own, as an empty path does for the destination.
A tester of the fix put the switch's record before the header, and its VLAN of 0 won again. The VLAN is now chosen after all records are read.

**Cost.** A router that sends 0 for an unknown source has it stored as its own AS.

**Tests.** `tests/listeners/test_sflow_fields_left_out.py` and `test_trail_and_sflow.py`.
