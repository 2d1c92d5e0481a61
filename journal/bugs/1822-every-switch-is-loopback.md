# 1822. Switches that sent to their own peers were all stored as 127.0.0.1

**Fixed.** A trial of an operator's duties found it, with the set-up that the manual advises.

**Cause.** A row had the address that its message came from.

**Fix.** A sender on loopback is stored under its peer's advertised host (`collector::own_host`). If that host is `127.0.0.1`, `::1` or `localhost`, the sender keeps its address: the host would tell nothing, and would merge senders that have loopback addresses of their own.
The listener's own address was rejected as the name, since it is as a rule `127.0.0.1` or `0.0.0.0` too.

**Cost.** Rows from before the upgrade keep `127.0.0.1`. A relay on the peer's machine is stored under that host too.

**Tests.** `tests/listeners/test_senders_on_loopback.py`.
