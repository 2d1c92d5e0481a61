# Migrating older clusters before they serve

## The problem

The binary of version 3 behaved as version 2 until an administrator had finalized the upgrade. Six bugs that lost rows or gave wrong answers lived only in that state:
[1016](bugs/1016-given-up-rows-without-a-definition.md), [1032](bugs/1032-one-byte-names.md), [1211](bugs/1211-restore-reuses-numbers.md), [1608](bugs/1608-forgotten-under-version-2.md), [1653](bugs/1653-refused-before-the-activation.md) and [1655](bugs/1655-restored-rows-expire-before-finalize.md).
Each had been narrowed by code that served that state alone, and each file argued that no more could be done while the way back to version 2 stayed open. A restored backup returned to that state without anybody choosing it.

## What we do

`PROGRAM.oldest` is 3, and 46 tests of the gate outside the state machine have lost their old side. Those in the state machine stay, since logs are replayed.

- **No peer takes a view whose floor is below 3** (`catalog::feed`). Appends, queries, listeners and upkeep all begin with a view, so one test in one place holds them all back.
- **The first leader commits `Migrate`** before anything else (`catalog::steward::migrate`). It finalizes each version in turn, with the effects of an administrator's steps. `recover` does the same to its state.
- **The numbers leap from the first place after the old log,** not from the entry itself. The places between hold the new leaders' empty entries, and an abandoned history gave them to appends. With `finalize` alone, 7 of 100 abandoned snapshots gave another answer.
- **No rows are read by a one-byte name** (`query::relay::narrow`).

## To which version

| option | verdict |
| --- | --- |
| `Migrate` finalizes version 3. This was the first plan | A floor of 3 admits the binary of 80fad5c5, which cannot decode the command. A voter that had been left on it would stop at that entry |
| No new command: the leader writes `Activate`, `Finalize` and `Leap` | `Activate` is refused while any peer last ran an older binary, and `Leap` takes effect only at its own entry. A released command keeps its effect |
| `Migrate` finalizes the newest version | Chosen. The floor then keeps every older binary out, by the means that it always had. There is no way back to lose, since version 2 could not follow anyway |

Before the entry, the floor keeps nobody out. So a program refuses an older one for as long as neither knows that version 3 is final, and ends if it meets five (`net::versions`). An operator who begins to upgrade such a cluster one by one is told so by the first peer, and can put the old binary back.

A new leader applies its whole log before it decides to migrate. Its state may still be that of a checkpoint from before `finalize`, in a cluster that is rightly being upgraded one by one.

## Waiting for names

| option | verdict |
| --- | --- |
| Widen all names inside the migration | The leader would wait for ten members of every group of every cell, so one dark cell would stop the cluster |
| Each relay asks the members itself | A second copy of the vote, on the path of queries |
| A round waits while its stripes are being widened, and names their ranges after 4 s without progress | Chosen. It costs other rounds one comparison for each stripe |

Widening used to be tidying, so it backed off to a minute, and ran once in a process. Now queries depend on it. It asks for the names that are left every second, and begins again after a `recover`, which may have given its entries up.

## Where the old log ends

It is where the leader's log ended when it took its seat. At first `Migrate` waited for the arbiters, as a leap does, and so for their joins. A blackout in that second left joins in the log, which the next leader took for the old binary's.

| option | verdict |
| --- | --- |
| Go back to the last entry with a command of the old binary | Peers that are stopped one after another end their log with changes of voters. The snapshots of the last queries would be refused |
| Each voter notes the end in a file, and the leader takes the least | Exact, but the file is wrong after a return to the old binary, and then all snapshots since would be refused |
| `Migrate` is the leader's first entry, and waits for no arbiter | Chosen. It changes no row, so voters that `recover` gave up do no harm by it |

Raft's own empty entry still comes first. If all voters stop between the two, that one place keeps its old number, and shows the rows of the backup. An older binary that had started from the same backup began with an empty entry too.
A backup is of stopped peers, so that place showed the same rows in the abandoned history. A second reader so found no wrong answer there, by reading: no test stops the voters between the two entries.
