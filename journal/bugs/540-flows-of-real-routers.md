# 540. Real routers' flows were dropped, or stored with wrong or missing values

**Fixed.**

**How it showed.** With other people's captures. All sampled flows of IOS XE were dropped. IOS XR's were 1,000 times too small. Sampled frames in IPFIX gave rows without counts, and an ASA's
replies were left out. A rate for one template went to all, a change of source port lost the rate, and a rate with its bytes swapped made 1.7 TB of 1,000 bytes. NetFlow v5 counted as malformed. Addresses
under MPLS labels, physical interfaces and some durations were NULL.

**Cause.** The parsers had been tried only with softflowd, pmacct and datagrams made for the tests. Where no rate fitted, they took the latest or none.

**Fix.** Those forms are read, and a flow whose rate is in doubt is dropped and counted. See [the flows of real routers](../flows-of-real-routers.md).

**Cost.** An exporter that sends a template for a rate and does not sample loses its first hour, unless it has a `default_sampling`. Since [545](545-rates-and-templates-of-another-program.md) that is 11 minutes for a table of samplers.

**Tests.** `listeners/test_vendor_flows.py`, `test_netflow_v5.py` and `test_given_rates.py`. Their datagrams are laid out like the captures, which were not run again.
