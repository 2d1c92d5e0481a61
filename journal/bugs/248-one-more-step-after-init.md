# 248. A cluster from `init` needs one more command to form

**Fixed.** By a decision: a founding is a command ([foundings](../foundings.md)), and the promise now says so. `init`, p0's log and the manual name the command.

**How it showed.** Promise 50 says that `init` makes a cluster that forms once all its peers start. Unless they are all on the machine where `init` ran, the peers now wait for `shardcount found`, as `init` and p0's log say.
Found by reading, while fixing [240](240-a-second-founding.md), whose fix brings it about.

**Why both cannot be had.** Take seeds that start with the files from `init` and empty disks, and that nobody calls. Either it is their first start, and the promise wants a founding. Or they have lost their disks while the
cluster is down or cut off, and a founding loses acknowledged rows. They have the same files and hear the same in both cases, so they do the same. Only something from outside, which happens once, can tell them which it is.

| what else could tell them | why not |
| --- | --- |
| a note in p0's file, or beside it | The file may be read-only, or an old copy |
| the age of the files | A late first start would not form, and an early loss would found again |
| a process that `init` leaves behind, and that calls p0 once | It is the same step, hidden, and lost with that machine's next restart |

A cluster that waits for a command has lost nothing, so that was chosen. Since [foundings](../foundings.md), one on a single machine waits too.

**Tests.** `test_founded_once.py::test_found_lets_p0_found_once` and `test_init_says_to_run_found_and_writes_nothing_for_it`.
