# 61. A peer at its cap could not mend its fragments

**Fixed.**

In a full cluster a rotten fragment stayed degraded, and was fetched again every 4 s.

Installing a fragment demanded the whole reserve, which appends and sealing had been allowed to go into.

A fragment of a slot that the peer has already may now take the reserve down to 24 MiB. One that is moving to the peer still needs all 64. The room, and whether a file can be made, are checked before anything is fetched.

It costs one empty file made and removed for each repair.

Test: `test_repair_at_the_cap.py`.

**Attacked.** Read only. Nothing was found.
