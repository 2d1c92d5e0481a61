# 423. Under a low limit on open files, all peers stopped taking clients

**Fixed.**

**How it showed.** Found by a tester of the core. Under `ulimit -n 1024`, every member hung for good once it had about 1,000 stripes. That breaks promises 23 and 33.

**Cause.** The cache of open fragments had room for 2,048, whatever the limit, and so took every descriptor.

**Fix.** It has at most half of the process's limit (`store/src/caches.rs`).

**Cost.** Under a limit below 4,096, queries open files more often.

**Tests.** `test_open_files.py`.

**Attacked.** A tester found that idle connections could take every descriptor too. A port that cannot accept for want of one now closes an eighth of the idle connections (`make_way` in `front/src/connections.rs`).
A first mend gave each port a sixth of the descriptors. Another tester showed that 250 busy clients were then cut off under a limit of 1,024, so it was undone.
The second closed only the port's own. The check of promises found that idle PostgreSQL connections then shut HTTP out: each new client took the last descriptor, and was closed as the only one that was waited for.
A third had each port close what had been idle for a second. A tester shut clients out with strangers that kept pinging, and had sessions closed with silent ones.
Now the choice is made over both ports, strangers go first, and only a connection that is under a second old is spared.
The next tester found that strangers who did not hang up after their last request were passed over, so that sessions were closed instead. They go too now.
