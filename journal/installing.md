# Installing outside the checkout

**The problem.** There was only a build from source, and a unit to copy by hand. That unit had been analysed and its command traced, but systemd had never run it.

## The Debian package

Only the chosen options were built.

| to make it with | |
| --- | --- |
| `cargo-deb` | One more program to compile, which copies debhelper's scripts |
| `dpkg-deb` alone | Our own scripts for the user, the unit's links and the libraries' versions |
| A source package in the repository's root | It writes to the parent directory, and its changelog would need an entry for each build |
| **debhelper, in a scratch directory that has the binary** | A test can pack the tested binary, and the scripts are Debian's own but for two commands |

- **An upgrade restarts nothing,** against Debian's custom. A tool that upgrades all machines at once would stop the whole cluster. The old peer runs on from its deleted file, and its child for Parquet comes from `/proc/self/exe`, so it is the old version too.
- **Nor does it start a stopped peer,** whose disk may be out, or being copied.
- **A purge keeps the data,** also against the custom. Rows from listeners exist nowhere else, and the same purge on five machines would lose them. The package owns no path under `/var`, and no peer's file.
- **Its version has the commit's time,** since Cargo's is 0.1.0 for every commit so far.

## Under a real systemd

Debian 12 from `debootstrap --variant=minbase`, booted by `systemd-nspawn` with a network of its own. One peer ran under the unit, and 13 beside it. A sum over 100,000 rows was right after each step that left the command installed.

| step | outcome |
| --- | --- |
| The old unit, with a disk mounted on `/var/lib/shardcount` | **It never started:** [bug 930](bugs/930-unit-on-a-disk-of-its-own.md) |
| The old unit without one, after `found` | The cluster formed |
| From that to the package | systemd moved the data out of `/var/lib/private`, and gave it to the new user |
| An upgrade; another while the peer was stopped | The same process ran on; the peer stayed stopped |
| `systemctl reload` | **It failed,** since a minimal Debian has no `kill`. The package now depends on `procps`. `systemd-analyze verify` finds this only on such a machine |
| SIGKILL; an empty disk; `invite` and `join` | The peer came back, or joined, and no stripe stayed degraded |
| Remove, purge, and install again | The peer was stopped, the purge changed no byte of its files, and it came back |
