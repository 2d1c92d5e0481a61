# What deletes rows, and why each is safe

The rule: something is deleted only on a fact that cannot be taken back. That is a synced and checked copy on the same disk, or an entry that the catalog has committed. An error, a
silence, a timeout and a view of another cell are not such facts. Whoever adds a deletion adds a line here.
Since version 4 the store deletes on the catalog's word only with a [clearance](clearance.md).

## Pieces

A piece that leaves the store's index is *dead*, and its bytes go when the log is next tidied.

| where | what goes | why it is safe |
| --- | --- | --- |
| `upkeep::staged::drop_doomed` | a piece whose append never committed | The view is of the piece's cell, is no older than the piece, and shows its group closed or its floor raised, so it cannot commit later. A piece that the view has in an unsealed stripe is kept, also behind a gap ([bug 3](bugs/03-passing-read-errors.md)), unless the stripe has had its file here, sound or not. `recover` raises every floor, so giving up that entry does not revive the piece. One that a lost entry may have committed is withheld until the salvage ends. So is one that was loose at the start or at a blackout, until the voters have vouched that they forgot nothing, or its table's rows of that time are purged (`recovery::Doubt`) |
| `Store::seal` | the pieces of a closed stripe | The file matches the encoder's digest, and it and its name are synced, before they leave the index. Pieces beyond the sealed appends, which `recover` cut off, are staged again |
| `Store::install` | whatever was here of the stripe | The same. A fragment of another slot is first reported to the catalog, which then gives the peer no second one. If it has one all the same, the other is handed over or kept in `displaced/` ([bug 1465](bugs/1465-a-copy-overwrote-an-only-fragment.md)) |
| `Index::stage_synced`, `Log::rewrite` | an earlier copy of a record | The new copy has just been synced. A start, which cannot know that, keeps all copies ([bug 19](bugs/19-unsynced-copy.md)) |
| `Log::write` | the end of a segment, after a failed write | No piece in it was acknowledged, and a record that was being moved still has its old place |
| `Log::reclaim`, `Log::keep_only` | a segment | Each live record in it has been synced elsewhere, or fails its checksum. The log is locked from a batch's sync until it is in the index, so no new piece passes for dead. One error of reading keeps the whole segment |
| `Store::give_up_unread` | a part of the log that could not be read at the start | Nothing from before the start can still commit ([bug 7](bugs/07-pieces-behind-a-gap.md)), and the peer has every fragment that the catalog gives it |

Condemning deletes nothing. A fragment that is damaged or unreadable keeps its file or its pieces until one of the above replaces them.

## Fragments

| where | what goes | why it is safe |
| --- | --- | --- |
| `Chore::Discard`, of a stripe that is gone | its file or pieces | A view of the stripe's own cell, no older than a fresh read from the voters, lacks the stripe and lists this peer. Ids are never used twice, not even after `recover`. If a lost entry may have made the stripe, it must have been salvaged and purged, or the salvage must have ended. One that the voters may have forgotten waits as its pieces would. The floors and the tables that are left are noted on this disk first, if that takes under 3 s |
| `Chore::Discard`, of a stripe that has moved | the same | Such a view gives the peer no seat in its group or in the next. The slot's member has said that it holds the fragment, or has been sent it (`upkeep::hand_over`; [bug 92](bugs/92-discard-without-hand-over.md)). A copy that cannot be read waits for that too, and so do pieces of a stripe that has been folded. Only one that is damaged or incomplete does not |
| `upkeep::strays` | a fragment of a cell that the peer has left | The same, by a fresh view of that cell |
| `Store::publish` | the file that a new one replaces | The new one matches the digest and is synced before it is renamed. A file under the stripe's other name goes only after the directory is synced |
| `make_room_to_replace` | a rotten file, on a disk that has no room for its replacement beside it | It has failed a checksum, and the replacement is in memory and matches the digest. It was made without this file (`Replaceable::made_without_it`), so others have all of it. One that was mended from scraps waits for room |
| `publish::recover`, and a failed `publish` | `fragments/unfinished` | What it was made from is let go only once it has its real name |
| `OwnedDisk::claim` | nothing | Other peers' files are moved aside. An error of reading a stamp moves nothing, and fails the opening |

## Stripes

Only the catalog deletes a stripe, and members follow as above.

| where | what goes | why it is safe |
| --- | --- | --- |
| `DROP TABLE ... PURGE` | all its stripes | An administrator asked for it. A plain `DROP TABLE` deletes only rollups' builds |
| `PURGE` | a table in the trash, or the floor's distance to the horizon | An administrator asked for it. It spares what went into the trash after the snapshot at which it was asked for, and is refused if a recovery came in between |
| `Purge`, by age | a table in the trash | It is not of given-up or uncertain rows. Committed ticks have counted the whole period for this very stay in the trash, by monotonic clocks, and no recovery waits to be confirmed ([trash.md](trash.md)) |
| `Purge`, for room | the oldest dropped table with stripes in the cell | An administrator dropped it, and so many peers have just said that their disks are full that the cell can take no append. A failing or silent disk does not count |
| `DeleteExpired` | stripes under a table's floor | When the entry is applied, the floor must be at or under the horizon, and each stripe wholly under the floor. No rows may have come back since it was decided. The floor passes only rows that have been in the trash for the whole period, or, for room, rows that expired because time passed. [retention.md](retention.md) says what may move a horizon |
| `Fold` | nothing but details of a record | A view still has the stripe, with its group, its past and the last minute of its times ([volumes.md](volumes.md)) |
| the end of a move | nothing but the old members' seats | Each new member has reported a synced fragment for this very move. One that keeps its slot is not waited for if it is down or failing, but it gives nothing up |
| `recover` | expired rows and tables in the trash that a lost entry had purged | A peer has noted the purge, in a history that has the last kept entry. Appends after the kept snapshot leave their tables for the trash ([salvage.md](salvage.md)) |
| the end of a salvage | given-up rows that were not found or cannot be decoded, and spare attempts | An administrator has run `PURGE TRASH`, or has confirmed the recovery and the trash's period has passed. A full disk never ends it |

A note in `definitions/` goes once its table has been purged, and one in `spent/` once its pieces have left the log. Both wait 90 s more, and for a fresh view in which no salvage is open.

Rollups' sheets, the stash and all caches are derived, and may go at any time (invariant 7).

## What rests on more than one disk

- A member says that it holds a fragment from its index, without reading it again. If that copy has rotted since the last scrub, the stripe has 13, as after any rot that is not yet found.
- A wrong checksum is believed at once. The copy stays on the disk, but is not tried again until a restart, and a record of the log that fails it is not carried over to a new segment.
- After a `recover` that undoes a move, a peer's copy may be the only one. If it is also unreadable at that time, the peer cannot tell the catalog which slot it is of. A file then stays until it can be read, unless
  the peer is given another slot of that stripe. Pieces in a part of the log that it could not read at its start are given up. Either counts as one lost disk.

## Storms

These rules were also tried on real processes, each with a file system of its own: 17 or 21 peers in one cell, and 32 in two. Four producers appended to two tables with a retention, some of it late, while columns were added. About once a second, up to six
peers were killed, frozen or had their power cut, or one of their calls to the disk began to fail or to kill them: a read, write, sync, open, rename, removal or listing. Peers were drained and removed, and up to four disks were emptied, put back or
rotted. Every half minute all power was cut and more disks were emptied, to make four, and then each acknowledged append was counted and summed. Five of those rounds also lost the end of the catalog's log, and went on by `recover`.
In 45 rounds no row was lost or wrong, and the cluster became whole each time.
