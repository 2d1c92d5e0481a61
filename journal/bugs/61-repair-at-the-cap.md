# 61. A peer at its cap could not mend its fragments

**Fixed.**

In a full cluster a rotten fragment stayed degraded, and was fetched again every 4 s.

Installing a fragment demanded the whole reserve, which appends and sealing had been allowed to go into.

A fragment of a slot that the peer has already may now take the reserve down to 24 MiB. One that is moving to the peer still needs all 64. The room, and whether a file can be made, are checked before anything is fetched.

It costs one empty file made and removed for each repair.

Test: `test_repair_at_the_cap.py`.

**Attacked.** On a full cluster, all fragments of four peers rotted, four others were emptied, and four more rotted. All were mended. But sealing and rollups may leave only 32 MiB, and then a fragment of over 8 MiB had no
room beside its rotten copy, and was fetched again for ever. That copy is now removed first if nothing else will do, once the sound one is in memory. A copy that is only unreadable stays.
`test_and_one_that_is_too_large_to_be_written_beside_the_old` fails without that.
That was attacked in turn, on a full peer. A fragment that could not be opened stayed. One that was moved away and back was whole afterwards. The peer was killed three times just after it had removed the rotten copy, and mended it each time.
