# 427. Repair is very slow on a starved machine

**Open.**

**How it showed.** Found by the check of promises. With ten or more times as many runnable threads as cores, `long-queries`, `floods` and `producers` were not whole again within their 90 s (promise 25).
Repair never stalled, but did as little as one stripe a second. Nothing was lost.

**Cause.** Read, and not proven. Repair does two stripes at a time, on threads of low priority (`host/src/pool.rs`), so each step waits behind all other programs.
The same repair took 19 s on two free cores, and 41 s beside four busy programs.

**Why it is open.** No fix was tried. Those threads give way so that peers answer pings in time, and a peer is a guest on its switch.

**Tests.** None in the suite. One emptied peer that shared a core with four busy programs was repaired in 5 to 9 s, against 1 s alone, which shows no fault. It takes those scenarios, on a starved machine.
