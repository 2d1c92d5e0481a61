# Splitting the catalog into records, a log, and the rest

## The problem

At f03f0682 the catalog was one crate, and one struct, `Node`, held the state of all its parts. Any method could call any other, and
imports did not show it. Raft's start spawned the arbiters' tasks, the replica built the feed's updates, and `View`, which does no I/O,
imported from the voters and held one of openraft's types. So the log could not be given another state machine, and the state could not
be built or tested without Raft.

## The result

Counted just after the split, with unit tests included:

| | before | after |
| --- | --- | --- |
| files and lines in `catalog/src` | 79 and 14,020 | 25 and 3,509 |
| in `records` | | 42 and 6,339 |
| in `consensus` | | 31 and 4,641 |
| in `format` | | 2 and 271 |
| files with an `impl Node` | 24 | 0 |
| the widest other structs, in files | `Voter` 10 | `Seat` 7, `Voter` 6, `Recovery` 5 |

`records` and `consensus` do not depend on each other. Within `consensus` and `catalog`, no part imports from a higher one; each `lib.rs`
lists the order. The compiler enforces the first fact, but not the second. The split cost 740 lines. Its effect on speed was not measured.

## The choices

Only the chosen designs were built. The case against the others is reasoning.

**Two traits, not one.** The plan was one small trait between the log and its state. But the log also calls upward for work that is not
pure: whether a recovery has given it up, where to look for later voters, and which tasks to run while it votes. `StateMachine` has the
pure calls and `Owner` has the rest. The owner is an argument of the seat's tasks, not a field, because the owner's parts hold the seat.

**The names of entries are in `layout::log`.** A view and a checkpoint both record who wrote each entry. Had `EntryId` stayed with the log,
`records` would need openraft. Had it gone to `records`, nothing would keep the log from naming a table. `layout` already has `Snapshot`.
`EntryId` now has its own fields, and a test in `raft/ids.rs` pins that they have the bytes and the order of openraft's.

**Receipts pass through Raft as bytes,** as proposals already did. With a type parameter on openraft's configuration, every message and the
log's storage would have been generic too. The price is that the leader encodes and decodes each entry's receipts once.

**The catalog chooses the voters.** The choice needs failure domains, drains and full disks, which are records. The log reports its
members' progress and carries out a `MemberChange`, so `catalog` no longer depends on openraft.

**Each part holds the lower parts that it uses.** Lower parts reached through `Deref` would have left most lines unchanged, and would have
hidden the layers just as `Node` did. The cycle between the feed and the feeders ended when the view (`Views`) and the choice of whom to
ask (`Routes`) were taken out of the feed.

## What is left

- The log's files and messages have fixed names, and a `Link` has one roster. A peer that runs several logs needs an id in each.
- The owner calls `Voter::compact`. A task of the log's own would be cleaner, but would have changed when checkpoints are made.
- `records` depends on `net`, only for `PeerId`.

## How it was checked

The parts' tasks start in another order, and a seed of the simulation does not repeat its traffic of f03f0682. So equal behaviour is tested,
not proven. 198 seeds passed, 6 of them with `--large` and 12 with `--alter`. So did the catalog's 31 tests of faults and restores, and seven
files of black-box tests of voters and recovery. The split binary, before any format had changed, opened the golden cluster of f03f0682 and
gave its answers.
