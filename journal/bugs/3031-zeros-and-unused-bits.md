# 3031. Flows got wrong times, addresses and flags from zeros and unused bits

**Fixed.** Independent testers of the standards and of the clients found these.

| how it showed | fix |
| --- | --- |
| A time of boot of 0 dated a flow up to 24 days off | It is unknown, as other dates of 0 are, in a flow and in options |
| Uptimes of 0 dated a flow at its exporter's boot, though it gave the time of its event | That time goes before a last uptime of 0 |
| An IPv6 flow from `::` came from `0.0.0.0` | If both fields of an address are zeros, the flow's other address gives the kind |
| A SYN was stored as 32770 | The top four bits are dropped, as RFC 9565 asks |
| A flow of NetFlow v5 ended up to a second early | The header's nanoseconds are read |

**What failed.** Taking every last uptime of 0 for unknown misdated softflowd's first flows, since it counts from a capture's first packet.

**Tests.** `test_the_time_of_a_flow` and `test_unused_bits_and_addresses_are_no_values`.
