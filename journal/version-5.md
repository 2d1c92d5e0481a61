# Making version 5 of what was built as a draft of version 4

**The problem.** Commit b1d9199f was released as version 4. Commit 081e77d6 had been built on it in the belief that 4 was still a draft. It gated its additions on 4,
and changed version 4's shapes in place. A cluster of b1d9199f would not have opened, and peers of the two would have replayed one log into different states.

**How the changes were found.** The difference of `crates/format/shapes` gave the types and messages. Every added line with `V4` gave the gates. The difference of `records` was read whole,
for commands whose effect had changed, and so was all that `peer::salvage` and `store::receipts` had lost. What was not gated at all had been made to work beside version 3, and so works beside version 4.

| changed in place | now |
| --- | --- |
| `Outcome::CommittedAlongside` was replaced | It is back, for commits at a floor of 4. `CommittedBefore` follows it |
| `Refusal::SequenceOfDroppedTable` and a former producer's record gained a note | A new refusal and a new part of the checkpoint have it. Below a floor of 5 no note is kept, or voters would differ by whether they had restarted |
| The incarnation file's `Declared` gained a term | A new variant. Version 4's is read as having no term to go by, which is what it did |
| `peer.write_receipt` was deleted, with the search's wait for writers | Both are back for a floor of 4, in `peer::salvage::replies` |
| Larger stripes, and texts in the trash, began at a floor of 4 | They begin at 5, and so does the adoption of former views |
| A listener asked for the columns of wraps once 4 was active | A leader of version 4 refuses those, and the listener would have asked for ever. It asks once 5 is active |
| A view could have `time_bucket_gapfill` or `<<= ANY` at any floor | It waits for the floor. A query need not: a peer that cannot plan a range's statement leaves it to the root |

## Decisions

**A restore has a new command.** `LeapPast` finalizes version 4 by its meaning, and is in stored logs. Finalizing "the newest" there would have changed their replay. `LeapPastInto` names the version, as `Migrate` does.
The first try only swapped the commands. But a new leader decided on the leap before it had applied its log, and so wrote a needless second one, which used to be harmless. Now it finalized version 5 unasked.
The golden cluster of b1d9199f, which has a restore in its logs' tails, showed that at once. The leader now applies its log first.

**The incarnation file keeps its version.** Raising it would have been the usual rule. But a peer that follows a restore of version 4 writes this file at a floor of 4, and would have lost its way back.

**At a floor of 4 a writer keeps its own receipt, as version 4 does.** The other option was to have five members write it with version 4's message, through the code of version 5. That is a little safer, but costs five calls
for each append that no batch shares, and gives appends a new way to fail during an upgrade. It saves nothing either: writers of version 4 still keep the only receipt, so the search must wait for them in both designs.

**`oldest` stays 3,** so an upgrade can take the floor from 3 to 5 in one step. `move_gate` asks whether a floor is passed. One place asked whether version 4 was being activated, to date the listeners' changeover again after a revert, and would have been skipped.

## What is left

- A piece that was committed at a floor of 4, and is searched for at a floor of 5, does not wait for its writer. If no member noted its commit and the writer is down, it is kept apart as uncertain.
- A table that is dropped below a floor of 5 keeps no listener's note. A spool's file that was stored in it, and is still on some disk, goes into the next table of that name.

## What was checked

Ten parts of the promise check passed on seed 382132, with 13,635 answers judged: `one-by-one` from b1d9199f, `recover`, `writes-across-recover`, `given-up-rows`, `forgotten-commits`, `backup`, `backup-over-later-files`, `stolen-peer`, `spools` and `copies-in`.
The other parts and the planted bugs have not been run on version 5, and its fixes have not been timed.
