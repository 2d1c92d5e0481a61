# 62. An emptied or invited peer never joins once its seeds are gone

**Fixed.**

With all founding peers retired, a peer on an empty disk never found the voters. It answered heartbeats, so its stripes stayed degraded. Invited peers got the same dead seeds.

A peer that knows of no cluster now asks the failure detector that calls it. `invite` gives newcomers peers that are up as their seeds, and puts the living first among the
join token's contacts.

`invite` reads the cluster's map first, which takes as long as `status`.

Tests: `test_seeds_gone.py`.
