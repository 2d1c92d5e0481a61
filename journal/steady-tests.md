# Tests that failed now and then

Four of six whole runs had one or two failures among 3,444 tests. This entry traces each failure that was seen, and says what was repeated without one.
[quick-ci.md](quick-ci.md) has earlier cases.

## A set-up that was a random walk

`test_repair_during_a_move.py` failed with "p16's cell would have under 14 peers". The test's name suggested lost rows, but the failure was in its set-up, and the stripe had all its 14 fragments.

Both of the file's tests lose the disks of all 13 voters, and the stripe may lose only four fragments by that. So the set-up removed voters that held a fragment, until four were left.
Each removal gives the vote to one peer and the fragment to another, and either may have the other duty already. That grows likelier as the cluster shrinks, and under 23 peers five must have both.
In the failed run, 25 of 40 peers were removed before `remove` refused, as it should. A model that draws all peers evenly runs away in 12% of 20,000 trials.

The set-up now removes no voter, and at most five peers. All voters still lose their logs, but only four lose their fragments. It also asserts on the disks that under ten fragments are left in the stripe's group.
The tests' bodies are unchanged.
With bugs [332](bugs/332-arrived-fragments-unused.md) and [390](bugs/390-drained-with-the-only-copy.md) put back, each test failed in both of its runs.
A successor that is a voter may now restart with its fragment. With that forced, 16 of 16 runs passed.

## Searches that met a loss too many

Three tests of `crates/rebuild/tests/searches` failed, in 5 of 29 runs on four crowded cores. No value was wrong.

| test | what it saw |
| --- | --- |
| a sieve with four members out | no row was ruled out |
| only for a holder that is out | a sieve was used though the holder ran |
| some rows are rebuilt by themselves | 911,971 bytes, where a calm run moves 647,956 |

Each is what a reader should do when a member leaves a ping unanswered for 20 ms: it passes that member over. The tests run 16 peers each, side by side in one process, so a sound member may wait so long for a core.
They assumed that none would. Their peers are now told that the cell is crowded, as its detector would tell them, and so wait two seconds for a ping. All assertions are unchanged, and the frozen member must still be passed over.
Run in turn with the old tests, the new ones passed 18 of 18 times and the old 17 of 19.

We first took the cheapest of four stand-ins for the count of bytes. That would have mended one test of the three, and only made it fail less often.

## A file that is renamed while it is read

`test_records_on_one_disk.py` lists and reads running peers' files just after an append, while they rename the draft of a definition. A missing file would fail the run even under `@open_bug`.
This was found by reading, and never seen. The peers are now frozen meanwhile.
