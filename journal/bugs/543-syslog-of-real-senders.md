# 543. Syslog that ends with a NUL was lost, and switches' messages had no host or a wrong one

**Fixed.**

**How it showed.** Of 2,000 messages over TCP that each ended with a NUL, as Python's do, none was stored. 70 of 133 sample messages of switches had no host, `dhcpd[71] lease was renewed` had the host
`dhcpd[71]`, and some times that named a zone were replaced by the time of arrival.

**Cause.** The framing knew only the newline. The library knows three forms of a time, and takes any next two words for the host and the tag. [344](344-hosts-of-syslog.md) and [406](406-small-wrong-values-of-listeners.md) had
corrected its results case by case.

**Fix.** A connection's first message shows how its messages end. Headers are read in `collector/src/parse/syslog`, by one pattern for the time and one rule for what can be a host. The library reads only structured data.

**Cost.** A mnemonic such as `%LINK-3-UPDOWN` has moved from `message` to `app`.

**Tests.** `listeners/test_vendor_syslog.py`, and `collector/src/parse/tests/headers.rs`. The 133 samples were not run again.
