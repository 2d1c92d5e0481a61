# 53. A revoked peer still gets in

**Partly fixed.**

After a `recover` that gave up one revocation, the next was not enforced, since peers waited for the *number* of revoked peers to grow. `revoke` of an id that
nobody has reported success, and so did `drain --cancel` of a revoked peer.

The feed now cuts off each revoked peer before it shows the view that has it, so a request that waits for that view is not answered. A peer keeps all
revocations that it has ever seen on its disk, and proposes again any that `recover` gave up. `revoke` refuses an id that is not listed, unless it is given `--unlisted`.
`drain --cancel` passes on the catalog's refusal.

**A peer that missed the revocation,** because it was down or cut off or has an old or empty disk, took the thief's calls until it had caught up, and the thief could be the one to give it a view.
It cannot know that it missed one, so now every peer asks (`net/src/witnesses.rs`). Every 12 to 18 s it asks five *witnesses* whom they have cut off, or eight if they disagree. It calls a peer, takes
its calls and believes its replies only while four others, and most of those asked, have left that peer off their lists within the last 30 s. So a peer that has just started never deals with the thief,
and one that runs on stops within 30 s, as long as at most three others have missed the revocation too or are stolen.

That one question is answered to all who are not known to be revoked, so founding and a blackout need no order. The witnesses are the next peers of the cell, machine by machine, or else the seeds and voters. Only if too few of those answer
are callers asked, and peers that a witness refers to, so one living seed is still enough. Nobody is cut off for good on a witness's word. Revocations that travel with each handshake would have let a thief revoke everybody.

A first version refused calls whenever its witnesses' word had run out. That made a peer with a full link look lost again (bug 71), and `test_narrow_link.py` failed. Now late answers count too, and
such a peer holds its calls until they have come.

**A running peer that is cut off or paused** went on for up to 30 s after `revoke` had answered. Now `revoke` asks every peer, and answers once all have heard, or else after 35 s. In a cluster of over 256 peers it always waits.
A witness also gave any caller the addresses of 16 peers. Now only a caller that it has cleared gets them.

**What is left.** Five or more peers that have all missed a revocation, and hear only each other, still talk to the revoked peer, which could feed them a false catalog. Other stolen peers count among the five. A command shows the thief its token if most peers that answer it have missed the revocation, or its file has only one or two peers. So does a `bench` that was running. Any such peer tells the thief its load, and whom it knows to be revoked. **Meanwhile.** Take the stolen peer out of the `seeds`, and off the network.

No rule keeps five such peers from the thief. Take a peer with an empty disk whose seeds are gone. If it hears only from a stolen machine with *n* peers, it gets the very bytes that it would get from *n* honest ones, had
there been no revocation. It must join those (bug 62), so it joins these. Signed views do not help, since the thief has the signed view from before. Certificates that expire would, but they need right clocks and an authority that is always
there, and a cluster must come back without either. Only *n* can be chosen. Queries can go on with 7 voters, which leaves five besides a peer and its caller, and each further witness costs every peer a call. Four is what the promise of 4 losses needs.

The commands' part has a fix that was not built. A command goes by most of the peers that answer, since a thief could call all others revoked. Since version 5 a revocation has [a proof](../proofs-of-revocations.md), so one informed peer would do,
if `/v1/ping?revoked` gave it and the command checked it. A command that reaches no informed peer is in the place of the five.

Nor can the witnesses' question be refused. After a blackout no peer has cleared any other, so one must answer first. It has the same disk and gets the same bytes whether or not the asker was revoked while it was down, and if not, it must answer or the cluster stays down.
The answer is now only what `/v1/ping?revoked` tells anybody.

**Cost.** Each peer makes five small calls about every 15 s, and keeps those connections. It makes up to five more handshakes at its start, with seeds and voters, and works a round trip later. A peer that has reached fewer than five others for 30 s
deals with none of them, and is back about a second after they are. There is one new request. `revoke` takes 35 s while any other peer is silent.

**Tests.** `test_revoked_peers.py`, in which two are expected to fail: five peers, and the witnesses' question; two in `witnesses.rs` and one in `peer/src/access.rs`; and one each in `test_after_recover.py` and `test_lesser_and_revoked.py`.
The test of a peer that was down used to ask that a hello gets no answer. Peers that all start at once must answer each other's, so it now makes a call.

**Attacked.** The first part was only read. These were run with and without witnesses: founding by peers that start over 70 s, an invitation with four peers dead, blackouts with four peers or machines gone, pauses of 33 s of
the tenth member and of all, a frozen cell with an emptied peer in it, a tenth member with a round trip of 1.5 s, and cuts of 8 to 36 s. All ended alike, and at most 1.3 s later. While a tenth member that is back from a long cut gathers its
witnesses, queries get `range_unavailable`, as they did during the cut: for 0.8 s more in that run.

Two things were mended. With five peers left, status called the four others down. It now asks a peer that it may not deal with the one question that all answer. And by reading: the next five ids can be one invited machine, so
if that was stolen, its peers were the only witnesses asked. A machine now gives a second witness only after every other has given one.
