# 1121. The documents contradict each other

**Fixed.** A review of the promises found it.

**Cause.** Promises were reworded after failing runs, and not everywhere.

**Fix.** The pages now agree on what is coded, how rows go, what a disk shows, the SQLSTATEs, spares and the restored table. The changelog has the missing step for casts.
Each promise that had been weakened since f03f0682 is whole again, or is broken by a bug with a number, or is stated alike everywhere:

| promise | how it had been weakened | now |
| --- | --- | --- |
| 84 | A retry may be restored twice | Bugs 1058 and 1219 |
| 27 | Reads multiply after a blackout | Mended |
| 23 | A half-cut peer holds a query | Mended, as bug 1087 |
| 165 | A slow machine slows every query | Bug 1218 |
| 93, 94 | Pauses, failed queries and copies in outages and rollouts | Bug 1088 |
| 1, 6, 19, 88 | Some late requests pass, and some sound ones are refused once | Bugs 1009, 1057 and 1116 |
| 18, 38 | A snapshot is refused after 256 moves of the horizon | Bug 79 |
| 20 | `network_bytes` leaves some traffic out | Bug 82 |
| 64, 190 | A revocation outlasts `recover` only if a peer that heard of it is back | Stated alike in recovery.md and security.md |
| 80, 81 | Peers learn more of rows | privacy.md lists it, and bug 57 has the whole records |
| 35, 39 | Rows expire and go later | Kept, since that is safer for the data |
| 62 | A revoked token's statement may begin, and is not answered | Stated alike, and in the list's last section |
| 22, 104 | A named range may begin earlier | It still covers every row, which is the promise |
| 159, 162, 163, 168, 169 | Figures of load, speed and size | Each stands once. They are measurements |

**Cost.** None.

**Tests.** `tests/documents` checks the links, and that each check which the list of promises names exists. Nothing checks the wording.
