# 344. A syslog message got a host that it did not name

**Fixed.**

**How it showed.** Found by a tester of the clients. `Oct 11 22:14:15 su: failed` had the host `su`, and `Jan  6 08:00:00 2027 sw1 app: text` the host `2027`. A header with the host `2001:db8::` was not read.

**Cause.** The library takes the first word after the time for the host, less a last colon.

**Fix.** A word that ends in a colon is the app, unless it is an IP address. A year between a time that has none and a host is passed over (`collector/src/parse/syslog.rs`).

**Cost.** A header is parsed twice. A sender that writes `host: text` now has its name in `app`.

**Attacked.** `10.0.0.1: text` lost its host to `app`, and a host named `2001` was passed over even after a time that had its year. Both are mended.
`sw1.example.com: sshd[12]: text` still has the name in `app`: it has the form of `kernel: sshd[12]: segfault`, and apps have dots too.
A year was still taken for the host before an IPv6 address, or an IPv4 address with a colon. That is mended too.

**No bugs.** `Jan  6 08:00:00 2027 su: text` and `... 2027 su[12]: text` have the host `2027`. That is what RFC 3164 says they mean, and nothing in them tells a year from a host of that name.
Nor does it allow a colon after a host's name. docs/listeners.md gives both readings.

**Tests.** `test_forms_of_flows_and_syslog.py`.
