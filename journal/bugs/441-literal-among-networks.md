# 441. A literal in quotes turns networks into addresses

**Fixed.**

**How it showed.** Found by a tester of the clients. `set_masklen(coalesce(prefix::CIDR, '0.0.0.0/0'), 8)` kept the hosts' bits, and so gave four groups for two. So did `CASE`, `UNION` and the default of `lag`. That breaks promise 14.

**Cause.** Such a literal was always read as an `INET`, and the networks beside it followed. PostgreSQL does that only where it compares them.

**Fix.** Where the values make up one column, and all others are networks, it is read as a `CIDR` (`read_in_column` in `sql/src/typing/rules.rs`).

**Cost.** There a literal with bits beyond its network's is refused, as in PostgreSQL.

**Tests.** `test_networks.py`.
