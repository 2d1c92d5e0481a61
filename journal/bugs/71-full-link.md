# 71. A live tenth member with a full link is reported as lost

**Fixed.**

With four peers frozen, and a fifth on a link of 200 KiB/s that some scans kept full, small sums got `range_unavailable` with nine fragments in reach.

Pings to that peer waited behind the bulk that was on its way in, for longer than the 6 s of silence after which a connection is given up. Both ends then dropped it, and a new handshake was stuck in the same queue.

The way out of such a peer is free, so it now says unasked that it is alive (`net::backlog`): once a second to each peer that sends it bulk, and to all peers while its own link is full. It takes that to be so when a sender of bulk
and more than four peers in all have left its pings unanswered for a second. It then also bears a minute of silence itself. So queries wait for it, and may time out, but name no lost range.

A peer that has no connection to it yet may not get one while the link is full, and such a root still named a lost range. It asks other relays for a second opinion, but they could not get the member's answer in time either.
For that opinion a member now counts if it has been heard from in the last 2 s. The round then goes to that relay, which takes its own census and waits. The bytes in flight to one peer are still not bounded.

It costs one small frame a second on each connection that carries bulk. There is a new kind of frame, and a round says what it is for. The two tests of `test_narrow_link.py` show it.

**Attacked.** With four peers dead, and one link of 60 KiB/s or two of 200 kept full, 36 queries timed out or got `no_quorum`, and none named a range. A root that was restarted meanwhile did: that is the hole above.
