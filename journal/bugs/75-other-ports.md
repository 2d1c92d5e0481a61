# 75. The cluster did not come back on other ports

**Fixed.**

**How it showed.** 42 peers, whose voters were no longer seeds, were all given another port and restarted. Every request got `no_quorum`,
for good.

**Cause.** A voter knew the others only by the addresses in its roster, which only a leader corrects. The seeds had been called by all of
them, and told nobody.

**Fix.** The reply to a survey names the roster's members to which that peer is connected at another address than the listed one. Whoever
has no connection to such a member tries there. Only connections that are open count, so no old address is passed on.

**Cost.** One more field in that reply, which is empty as a rule. The files must name at least one seed that is up, at its new address.

**Tests.** `test_changed_addresses.py`.

**Attacked.** All peers were given another port while five voters lost their logs, so that `recover` kept only old addresses. The cluster came back.
