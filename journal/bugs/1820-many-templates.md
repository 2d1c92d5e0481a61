# 1820. Open vSwitch lost all its IPFIX flows

**Fixed.** A test with a real Open vSwitch 3.1 found it. The switch announced 88 templates, and 30 of its 30 sets of flows were dropped as `no_template`.

**Cause.** A stream kept its latest 32 templates, and those for plain IPv4 come early. Sending templates more often could not help.

**Fix.** Templates are bounded by their bytes: 128 KiB a stream for flows, and as much for options. The limit of 128 fields went too, since that bound covers it. Zeros that follow a flow in its set are now padding, and no longer rows from 0.0.0.0.

**Cost.** The listener's 23 MiB for all exporters stay. By estimate, 88 templates of 50 fields take 20 KiB, so one listener takes about a thousand such switches.

**Tests.** `tests/listeners/test_exporters_with_many_templates.py`, and `crates/collector/src/parse/tests/mod.rs`.
