# 3403. A full cell with spares copied its fragments round for ever

**Fixed.** An independent tester of the limits filled 17 peers with one cap. With no request and no fault they then copied 17 fragments a second, and took second slots as a last resort again and again. No row was lost.

**Cause.** A full peer gave a fragment away, and so had room for the next full peer's.

**Fix.** While the only peers that are leaving merely lack room, moves are planned as if all that have been full still were (`detector::relief`). Repairs and drains use any peer with room.

| option | why not |
| --- | --- |
| Call a peer full until it has much room | The room still goes round, in larger parts |
| Relieve each peer only once | One that fills again by appends would never be relieved, however many peers are added |
| Plan repairs first, and relief in a second pass | The first pass would take back the moves of the second |

**Cost.** A peer that has been full relieves no other, also after a purge, until the peer that watches the cell has restarted. Rebalancing had that rule already. While a dead peer's stripes cannot be repaired, the old rule holds.

**Test.** `overload/test_full_peers_pass_fragments_round.py`.
