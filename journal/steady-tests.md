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
