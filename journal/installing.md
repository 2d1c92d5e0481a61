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

`lintian` has no error or warning. The README's table and a small `bench` worked there with the packaged binary.
**The package was made only from `--release` builds.** The script's call of `cargo build --profile ship` was tried with a stand-in for cargo, since that build is long.

## `cargo install`

`cargo install --locked --git` of a5d66328 took 106 minutes of CPU on a very busy machine. In the same root, which has no checkout, its binary ran the README's table, `demo` and a small `bench`, with every answer right.
The README's own command worked in a fresh clone, and so did its `demo`. To reuse the compiled dependencies, that build had `RUSTFLAGS=`, and ten of our crates were not optimised.

With `--git`, cargo does not read `.cargo/config.toml`, so the scans silently lost AVX2. With `--path` it does: a toy crate showed both.
This is `tools/row_cost.py` on 5 million rows, with 14 peers on two busy cores. The two binaries took turns on the same files, and each query was timed once in a turn.

| | the peers' CPU for 28 scans, as a share of DuckDB's |
| --- | --- |
| with AVX2 | 0.82, 0.80, 0.84 |
| without | 1.20, 1.10, 1.12 |

So it costs about 40% more. The exact answers were the same. So few rows give fixed costs more weight, and the loss may be larger on more.

| remedy | |
| --- | --- |
| The flag in `Cargo.toml` | Not in stable cargo |
| Choosing the kernels at run time | One binary would also suit processors without AVX2. But most kernels are plain loops that the compiler vectorises, in several crates, and each would need a second copy and a call that is `unsafe`. Not built |
| Refusing to build | It would shut those processors out |
| **A warning from the build script, and the flag in the guide's command** | Chosen. The toy crate showed that `--git` prints such a warning |

## Version 4

`deploy/package` packed an optimised binary of 889908aa in a fresh clone. The package was unpacked elsewhere, and the clone deleted. Its binary then ran `demo`, and `bench` with 14 peers and a million rows, on two cores that other work shared.

| queries an hour, and rows appended a second | of 100 queries |
| --- | --- |
| 100,000 and 2,000, the manual's quick look | none wrong, 10 refused, and a median of 20 s: the cores were full |
| 5,000 and 50 | none wrong or refused, and a p99 of 358 ms |

`cargo install`, from a checkout or from a git URL, was not run again for this version.
