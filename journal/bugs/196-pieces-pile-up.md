# 196. Large pieces piled up at a member, outside its budget

**Fixed.**

Found while trying to bring about [bug 85](85-seen-and-never-traced.md). Thirteen peers each took bodies of 60 MB, one after another, on five cores. At 5201993 four of them passed 256 MiB, and one reached 283.
At f3b1eb3 a member with a slow disk and a limit of 80 MiB reached 113.

A member took in every piece that was sent. Only the queue for its disk had a bound, of 48 MiB, and each piece is there twice for a while. None of it asked for room, so it came on top of the caches and of the member's own append.

A writer now asks before it sends a piece of 512 KiB or more (`append::deliver::turns`), and since [bug 85](85-seen-and-never-traced.md) for smaller ones too. A member lets 16 MiB of those be on their way or wait for its disk, and has its caches make way first. The rest stay with their writers,
who hold them anyway. A turn that is not used within 3 s goes to the next, so that a slow writer holds up nobody for longer.

**Cost.** One more round trip for a large piece, and a new message. Fewer large pieces share a sync. With syncs of 2 s, on 14 peers where nobody can go round that disk, 13 bodies of 60 MB at once were all stored in under half a minute before, some at a second try.
Now five were, and the others got `too_few_peers`, most of them also at the next try. Since [bug 207](207-large-appends-and-slow-disks.md) was fixed, they get `overloaded`.

**Tests.** `test_starved_peers.py`, the second. The load that had reached 283 MiB now peaks at 224 and 238.

**Attacked.** On 18 peers, ten bodies of 30 MB at once were all stored with four peers slow, frozen or dead, as before. Nothing hung. But on 14 peers, where nobody can go round a slow disk, the cost is high. With one disk whose syncs took 1 s,
52 clients that kept sending bodies of 18 MB had 91 stored, where it had been 379. With four disks at 2 s, 11 of 52 bodies of 9 MB were stored at the first try, where all had been. A piece whose turn comes late is written though its append has given up.
