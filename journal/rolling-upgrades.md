# Upgrades one peer at a time

## The problem

The hello carried one number that had to be equal, so every upgrade stopped all peers, and the only way back was a copy of every directory.
An operator of 9,000 switches can do neither, and listeners lose what is sent during the stop. [Stored data](stored-formats.md) already opened in later versions.

[docs/upgrading.md](../docs/upgrading.md) has the procedure, and [crates/format](../crates/format/README.md) the rules for code. The options below were argued, and only the chosen ones were built.

## Two numbers

With one cluster version, the way back ends at the moment when the new messages first run, which is when it is most wanted. So `active` governs messages and can be taken back, and `floor` governs disks and cannot.
New formats still get no trial. That would take writing both.

f03f0682 is left by one stop. Carrying its 60 requests through the changes since would have doubled most of them, for one upgrade.

## Who runs what

| option | verdict |
| --- | --- |
| Ask every peer when the operator activates, cell by cell, as status does. This was the first plan | It knows nothing of a peer that is down. And a peer can go back to the old binary between the survey and the commit |
| A command of its own, proposed when a peer's program differs from the listed one | One more change for each peer at the founding, and each goes to every peer |
| A field of `Join`, which every peer sends at every start anyway | Chosen. It adds no entry, and 6 bytes to a peer's record. The log orders a return against an activation, and status needs no call |

A `Join` of an earlier process can arrive late and name the wrong program. A peer already announced itself again when its listed address was wrong, and now does so for its program too.

## What the first design got wrong

Each was found by thinking a fault through, before any test.

- **A hello that refuses by `active`.** A peer that is cut off during a revert would refuse everybody who has gone back, and so never hear of the revert. Hellos refuse only by the floor, which no stale word can make too high.
- **Ending when a hello says that the binary is too old.** One faulty or stolen peer could end all the others. It takes five, and only before the peer has had a view.
- **Ending when the view says so.** After a revert, an old binary may first get a view from before it. The voters are asked again.
- **`recover` keeping the gate of the best log.** If the lost end had a revert, and the peers have gone back, the recovered catalog would end them all. So `recover` always reverts.
  If the lost end had a finalize, disks may have the new formats, so it takes the highest floor that a peer has noted.
- **Answering a step once it is committed.** The operator's next act after `revert` is to start the old binary, which the peer's own note forbids until the feed has brought the revert. Each step now has one peer of each cell
  ask the others to note it, and lists those that did not.
- **Counting a refused binary as up.** Under a supervisor it would join at every start, and its fragments might never be rebuilt. The catalog refuses its `Join`.

A restarted peer sends the floor's messages until it has a view. So a binary that fails on a new message can still start, and hear of the revert.

## The made-up next release

A Cargo feature would have put made-up code beside the real code, and a switch at run time would have shipped it, and shown nothing about a binary that lacks the code.
`tools/next_version.py` edits a copy of the source instead. It changes the message that carries every append's pieces, and the format of the log of pieces, each by a field at the start.
The edits touch `store` and `peer`, so the second build compiles only those and the crates above them. It stays outside the usual tests, which only check that the edits still fit.
Those tests move the gate with whole peers in one process that differ only in the versions that they claim.

## What was run

The promise check's `one-by-one` upgrades half of the peers, puts them back, upgrades all, activates, reverts, puts five voters back, upgrades them, activates and finalizes. It kills the leader at each step.
It checks that the new message is sent only while it is active, and that the new format is on a disk only once it is final. The old binary must end with no file changed, and end on an old and an empty disk too.

| peers | seed | faults | answers judged | appends | violations |
| --- | --- | --- | --- | --- | --- |
| 20 | 557438 | 65 | 1,569 | 667 | 0 |
| 36, in two cells | 485675 | 97 | 2,033 | 918 | 0 |

Both passed at the first try, before zones and the check of administrators' tokens were added. The second build took 80 s, incrementally and with little optimization. The tests in one process take 10 s.

## Left out

- The made-up release changes no command and nothing of the checkpoint. A real one that does must write the old checkpoint until the floor rises, and nothing helps with that conversion yet.
- `revert` needs the catalog. If a new message breaks the catalog itself, `recover` is the only way back, and it may need the same message.
- A peer that has noted a finalize which `recover` gave up keeps that floor, and refuses old binaries. Finalize again, or empty its disk.
- The simulation gives all peers one program.
- No test holds the shapes of messages, as `format::shape` does those of files. Until one does, only `one-by-one` between the last release and the next notices a message that was changed in place.
