# 423. Under a low limit on open files, all peers stopped taking clients

**Fixed.**

**How it showed.** Found by a tester of the core. Under `ulimit -n 1024`, every member hung for good once it had about 1,000 stripes. That breaks promises 23 and 33.

**Cause.** The cache of open fragments had room for 2,048, whatever the limit, and so took every descriptor.

**Fix.** It has at most half of the process's limit (`store/src/caches.rs`).

**Cost.** Under a limit below 4,096, queries open files more often. Under 12,288, a port has fewer than 2,048 connections.

**Tests.** `test_open_files.py`.

**Attacked.** A tester found that idle connections could take every descriptor too. A port now has at most a sixth of them (`front/src/connections.rs`), and closes the stalest as before.
