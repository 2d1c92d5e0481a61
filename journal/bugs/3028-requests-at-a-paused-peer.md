# 3028. Requests that waited at a paused peer undid later ones

**Partly fixed.** An independent review sent undated requests to a paused peer, kept the connection open, made later changes elsewhere, and let the peer go on. An append entered the next table of its name, a view got its older text, and a revocation ended the later token.

**Cause.** A request was dated when the peer read it. Commit c0e334d6 had removed the peer's watch for its own pauses, which refused sound requests.

**Fix.** Two measurements take the guess's place. The kernel says when a socket last got data (`TCP_INFO`, read below TLS), and the voters say what they had applied that long ago (`catalog::hindsight`).
The request is born at that snapshot, and the catalog's order refuses it if its subject was dealt with since. An append by name is refused if its table got that name later.

| option | why not |
| --- | --- |
| The peer's own view at the arrival | It lags, so a client that changes a thing twice at two peers is refused. It still serves as a bound that spares nearly every append the question |
| Refuse whatever waited over some time | Every stall would refuse sound appends |
| `SO_TIMESTAMP`, or times in the log | They rest on wall clocks. Here only spans are sent, and the question's own way makes the date later, never earlier |
| Ask the kernel before the read | Data that comes between the two calls would get the date of the request before it |

**Cost.** One system call for each read from a client. A change that is 0.1 s old before it is proposed takes one more round trip to the leader. Each peer and voter keeps up to some 24 KiB of dates.
If the leader of that time is silent or has restarted, the date can be too early, and a sound request may get `overloaded`.
A tester of the fix found that after every blackout: no voter had run at the arrival, so the request was born at snapshot 0. Dating such a request at the present let it undo later changes, as the next tester showed. So it is dated at the end of the log with which the leader has started.
That tester also made the date later by stalling the leader as it was asked. A voter whose reply was slow is now asked once more.

**Limits.** A request that was held up before it reached the machine is [1009](1009-late-purges.md) and [1057](1057-late-requests-store-rows-twice.md). That includes one at a suspended virtual machine. An independent reviewer failed to refute those.
The kernel tells only of a socket's last byte. The same tester showed that a sender which goes on sending during the pause dates its earlier request anew. The manual says so, and the reviewer found no fix. A sender's own hang-up undid nothing in five of five tries.

**What is left.** The reviewer refuted two more that had been called limits. Neither fix has been tried.

- Statements that follow a change in the same message, and pipelined HTTP requests, are dated after their predecessor, or they would be refused for it. They could keep the arrival's date, but for the subjects that their own connection has changed.
- A request whose TLS handshake waited for the peer is sent only afterwards. It could get the handshake's date.

**Tests.** `late/test_requests_at_a_paused_peer.py`, `consensus::timeline`, and the promise check's `late-changes` and `late-orders`, which are as strict as at 80fad5c5 again.
