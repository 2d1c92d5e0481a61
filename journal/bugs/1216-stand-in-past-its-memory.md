# 1216. A stand-in for long strings can pass its memory

**Open.** A whole run of the tests found it: one peer took 278 MiB against a limit of 256. The same test had passed in the three runs before.

**Cause.** Not traced. The fix of [bug 424](424-stand-ins-wait-for-each-other.md) lets these queries run where they used to be refused, so it is the first suspect.

**Fix.** None has been tried yet.

**What is left.** With peers dead, a query over strings of megabytes can take a peer past `memory_mib`. **Meanwhile.** Bring the peers back, or send such strings in smaller appends.

**Tests.** `test_stand_ins_for_long_strings_keep_to_the_limit` in `test_long_strings.py`, now and then.
