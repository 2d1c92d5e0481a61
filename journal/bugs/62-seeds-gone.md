# 62. An emptied or invited peer never joins once its seeds are gone

**Fixed.**

With all founding peers retired, a peer on an empty disk never found the voters. It answered heartbeats, so its stripes stayed degraded. Invited peers got the same dead seeds.

A peer that has no view yet now asks the failure detector that calls it. `invite` gives newcomers peers that are up as their seeds, and puts the living first among the
join token's contacts.

`invite` reads the cluster's map first, which takes as long as `status`.

Tests: `test_seeds_gone.py`.

**Attacked.** A peer was down, with its disk, while all seeds and all the voters that it knew were retired. It never came back, since at first only a peer with no list
of voters asked its caller. That is mended, and is the file's last test.
