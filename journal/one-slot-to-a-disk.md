# One slot to a disk

## The problem

Two slots of the same rows can complete a record. Every peer of a cell drew the same home for a producer's sequence, and that was all. A retry could still
give a peer a second slot: by another detour, after the home had been replaced, or when the stripe later moved to a peer that had a failed attempt in its log.
The draw also forbade choosing a home by its load.

## Options

| | |
| --- | --- |
| every peer has one slot for ever | airtight and free. But 4 losses among 28 peers take both peers of some slot 22% of the time, and among 18 nearly always. Appends and repair would stop |
| claim the seats in the catalog before sending | airtight, but a second consensus round for every append, and failed attempts would spend spare peers for good |
| encrypt each attempt, and publish the key with its commit | a losing commit's key is in the voters' logs too, and they are members |
| every view keeps the producers' sequences | no extra round, but megabytes on each peer, and a second bound on producers |
| **one slot where possible, and a peer that has several guards its own disk** | chosen |

In the model, a cell of 140 goes through a rough load and 4 deaths with no peer in a second slot. So the guard (`peer/src/append/deliver/slots.rs`)
costs nothing there. A peer that does store several slots asks the catalog about each piece, which adds a consensus round to its groups' appends.

An attempt's id begins with 24 bits of a hash of its table, producer and sequence. So the log needed no new field, and the guard works after a restart.

## Tests

`peer/src/append/tests/retries.rs` searches the peers' files after a retry of a failed append, a retry of a committed one, and a move onto a peer with a failed
attempt. With the guard switched off, 13, 14 and 1 peers had two slots. The first version of the third test passed without the guard, since closing the group had deleted the log.

## What is left

A peer that stores several slots may be sent two of them, though it stores one. Rows without a producer cannot be recognised. A fragment that is damaged counts as every slot.
