# 240. Seeds that all came back with empty disks founded a second cluster

**Partly fixed.**

**How it showed.** A cluster was founded on one machine, and grew. That machine lost its disk and got its `config/` back. Its peers formed a new, empty catalog under the same ids and token, and acknowledged appends that the real cluster never saw.
Found by a tester of the operator's tools.

**Cause.** p0 founded whenever no seed knew of a cluster. Nothing outside their directories said that there was one.

**Fix.** p0 sets `founded` in its own file once it knows of the cluster, and then never founds. `invite` sets it in its copy. Without the key, p0 first waits 10 s for a cluster to call a seed, except in the first run of `dev` or `host`.
Under the systemd unit p0 cannot write its file, so it warns, and setting the key is a step of [the installation](../../docs/deploying.md#installing).

**What is left.** If that step is left out, or the file is from before the founding, only the wait protects, and not while the cluster is down, is cut off, or has removed all the seeds.
Empty seeds with such a file are then just what they were before the first founding, so nothing that they have could tell the two apart. Only a founding that an operator must ask for would end this. That was not tried.

**Cost.** A cluster from `init` forms 10 s later. One whose directories were all emptied no longer starts afresh from the same files.

**Tests.** `test_founded_once.py`, where one is expected to fail.

**Attacked.** Fourteen removed seeds came back empty, and founded nothing.
