# 1218. A peer that is short of CPU slows every scan

**Open.** A review of the promises found it in docs/limits.md, where it had no number. It breaks promise 165.

**Cause.** The peer answers pings at once, so each query finds out anew that its work is late, and only then has a stand-in rebuild its slices.

**Fix.** Three attempts to pass such a peer over sooner have failed, as [prompt-but-late.md](../prompt-but-late.md) records. The last tripled the p99 on 140 machines, since each hedge made more peers seem slow.
A fourth would need a brake for the whole cell, and as many machines to show that it is safe.

**Cost.** None.

**What is left.** A peer that answers pings but is short of CPU slows scans more than if it were dead. **Meanwhile.** Stop or drain it.

**Tests.** `tests/overload/test_peer_short_of_cpu.py`. In two runs its queries took about 90 ms, and 20 to 27 with that peer dead.
