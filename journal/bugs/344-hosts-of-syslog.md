# 344. A syslog message got a host that it did not name

**Fixed.**

**How it showed.** Found by a tester of the clients. `Oct 11 22:14:15 su: failed` had the host `su`, and `Jan  6 08:00:00 2027 sw1 app: text` the host `2027`. A header with the host `2001:db8::` was not read.

**Cause.** The library takes the first word after the time for the host, less a last colon.

**Fix.** A word that ends in a colon is the app, unless it is an IPv6 address. A year between the time and a host is passed over (`collector/src/parse/syslog.rs`).

**Cost.** A header is parsed twice. A sender that writes `host: text` now has its name in `app`.

**Tests.** `test_forms_of_flows_and_syslog.py`.
