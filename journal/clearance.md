# One clearance for every deletion, and doubt without a timer

## The problem

Over four voters with old disks can make the catalog forget commits at a blackout. The members still have the rows, and then deleted them in three ways:

- A peer waited for absent voters only for the trash's period ([bug 1020](bugs/1020-commits-that-five-voters-forgot.md)).
- Only a note of the last entry, written once a second, could raise the alarm without a voter.
- A new stripe could get the id of a forgotten one whose holders were off ([bug 1581](bugs/1581-search-before-the-ids-were-reserved.md)).

Each fix had added a check to one of the places that delete. There were five of them in `peer`, and `store` trusted them all. Which loss was under way was inferred by comparing two snapshots, in 15 places.

## What was built

The crate `recovery` is pure, and knows only `layout`. It has the cluster's `Phase`, a peer's `Standing`, and `may_delete`, which alone makes the `Clearance` that the store asks for.
It is below `records`, and not above as was first sketched: the state machine needs the phases too, and `store` must not know the catalog. So `may_delete` takes facts, and `peer::upkeep::clearance` reads them from a view.
The type shows that the decision was asked for, and for which rows. It cannot show that the facts were true, or the view fresh. The simulation's planted bugs check those.

The phase is worked out from the stored state, whose shapes are released. `Held` is narrower than in the sketch, since a search stays open after all cells have reported.

## When doubt ends

| option | |
| --- | --- |
| After the trash's period, as before | Deletes acknowledged rows by a timer |
| When ten members have looked at their receipts | Sound only if five sync a receipt before each acknowledgement. Receipts then rode on the feed, so a missing one proved nothing. [They do now](receipts.md), and this is asked besides the vouching |
| Never, unless the voters vouch | Tried in version 3, and undone because disks never became empty beside a dead voter |
| Search after every blackout, and keep each whole piece as uncertain | Ends the last case of bug 1020. But each power cut under load would leave entries in the trash that only an administrator can purge, and hold drains for a day. Not built |
| **When the voters vouch, or when the rows would have been purged anyway** | Chosen |

A suspect piece goes with its table, or when the table's floor passes its last row. So beside a dead voter that nobody removes, a peer keeps what was loose at its starts, and no longer than if that had been committed.
Only the notes from before its start stay with it. A drain of that peer waits until the voter is back or removed.

Two holes turned up while the model was written. A member that runs through a blackout of the voters, and has not heard of the last commit, was never in doubt. Now each leap in its view renews the doubt.
And voters that have all forgotten vouch at once, before the one peer with a receipt has raised the alarm. So a peer with loose pieces also asks the running peers of its cell. That is 140 calls for each such start.

Given-up rows used to leave the trash by age once `RESUME EXPIRY` had been run. They were acknowledged, so they now wait for a purge.

## The leap of stripes' ids

| option | |
| --- | --- |
| By the clock, at 256 ids a second | The first leap would pass over 2^33 ids. A `recover` seeks only 2^30 past the kept ones, so it would miss the stripes from after a leap that it gives up. One wrong clock could use up the 40 bits |
| A fixed gap | Forgotten entries may have had a leap from the same place, and so the same ids |
| Leap the common serial number | Tables' ids rest on it, and those of an abandoned history would no longer all lie below the new ones |
| **Each cell's own count, by 2^20 and up to 2^21 more by chance** | Chosen. It lasts for half a million blackouts |

The gap is reserved, so a fragment with such an id proves a forgotten commit, and raises the alarm. Ids from after a forgotten leap may lie beyond the gap, and their holders reserve them as before.
They can meet new ones only if the two gaps differ by less than the number of stripes made, which for a hundred stripes is about one in 10,000 of the losses that span two blackouts.

## The model

`recovery/src/model.rs` runs the real `may_delete` and `Doubt` for one member and one append, with two blackouts, a restart, a lagging view and a voter that comes back when it likes. Leaving out any of five safeguards loses the append.
