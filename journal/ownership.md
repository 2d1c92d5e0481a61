# Whose file is this, and what status may say

## Copied directories

A peer started on a copy of another's directory had sound fragments under the right names, and counted as whole. Queries
checked the slot, so no answer was wrong, but status and repair did not: 4 more deaths left 9 fragments. With another
cluster's directory the peer took that cluster's list of voters, and never rejoined.

| option | |
| --- | --- |
| one file that names the owner | misses a copy of `fragments/` alone |
| the owner in the path | free, but it silently ignores the copy, and misses the same case |
| an owner in each format | six formats, and the next can forget it |
| **a stamp on every file, at the disk's seam** | 24 bytes a file, and one more read when it is opened. No other code knows of it |

The cluster's number is in the peer's configuration, because all that is inside the directory may be the copy. The catalog's own
random id is stored only there, and the authority or the first token might one day be changed, which must not set every file aside.
So a cluster that is founded anew from the same configuration is not told apart: a peer with a directory from before stays out until it is emptied.

Apart from that, a member now holds a stripe only if it has its own slot under the right digest, and status has each peer list
its directories, so that a deleted file does not wait for the scrub.

## Unreadable, or slow to say

Status gave each peer a second, and counted the silent ones' fragments as lost. That is the safe side for "degraded", but a
false alarm for "unreadable": with 2 of 14 dead and 3 on links of 1.4 s, it counted every stripe while queries were answered.

Counting only the peers that the catalog has marked down would miss a cell that is mostly frozen, since nobody is marked then.
Waiting longer for everyone would slow every status for one slow peer. So status waits, up to 6 s, only while the
peers that have yet to answer decide whether some stripe is readable.
