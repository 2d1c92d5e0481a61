# 240. Seeds that all came back with empty disks founded a second cluster

**Fixed.**

**How it showed.** A cluster was founded on one machine, and grew. That machine lost its disk and got its `config/` back. Its peers formed a new, empty catalog under the same ids and token, and acknowledged appends that the real cluster never saw.
Found by a tester of the operator's tools.

**Cause.** p0 founded whenever no seed knew of a cluster. Nothing outside their directories said that there was one.

**Fix.** A [request](../foundings.md) has since taken the place of the permit. At first p0 founded only if its directory held a permit, an empty file named for the cluster, and deletes it before it joins (`catalog/src/join.rs`). The permit is kept with the data, so whatever empties
the seeds leaves none behind. `dev` and `host` write it just before they write a new `config/`. For a plan from `init` the operator runs `shardcount found`, which `init` does itself if all the peers are on its own machine.

An earlier fix had p0 note `founded` in its file. That failed where the file was read-only, as under systemd, or a copy from before the founding. The key is gone, and so is a wait of 10 s that went with it.

To found again now takes asking again: running `found` on an empty disk, or putting back an image of p0's disk from between `found` and the founding, while no other seed has its disk.

**Cost.** One more step after `init`, which breaks a promise: see [bug 248](248-one-more-step-after-init.md). A cluster whose directories were all emptied no longer starts afresh from the same files.

**Tests.** `test_founded_once.py`.

**Attacked.** Under the earlier fix, fourteen removed seeds came back empty, and founded nothing. At first `init` silently wrote the permit whenever it ran on the first machine. A tester mounted a disk over it, and it founded a second cluster once that disk was gone.
It also left a directory that only root could write. Now `init` does so only for a cluster on one machine, and leaves the permit beside p0's directory, from where p0 takes it.
The check of promises had shown that a disk mounted there kept the cluster from forming.
A disk that was mounted over all of `--data` after `init` hid the permit too. The operator then ran `found`, and once that disk was gone, the hidden permit founded a second cluster.
Now `found` leaves a note beside p0's file, and with that note p0 deletes a permit from `init` without using it. Where the note cannot be written, `found` says so.
A machine that is put back to before the founding, with the permit and without the note, is the image that is warned of above.

A tester then showed that p0 never sees the note under the shipped unit, which hands it a copy of its file in another directory. So `found` also sets `found_was_run` in the file itself, in place.
That key only forbids, so it is safe in any copy. Where the file is read-only, `found` still writes the permit, and says that a hidden one must be deleted by hand. So must it if the file is replaced by one without the key.

`found` was [tried under systemd itself](../installing.md#under-a-real-systemd) later.
