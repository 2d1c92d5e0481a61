# 413. Five small faults of the operator's tools

**Fixed.** The first was mended in the guide, not in the code.

Found by a tester of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| Clients that verify refused a peer that was moved to another address | Its certificate names its first address, and the guide did not say so | [The guide](../../docs/operating.md#when-a-peer-runs-twice) gives three ways: the DNS name that the certificate also has (tried by hand with `status` and curl), a `tls` of the operator's, or `invite` and `remove`. No command issues a new certificate for an old id |
| A refused `recover` at a removed peer made it a member again | It tried whether the voters can commit by proposing a `Join` | It proposes a command that changes nothing |
| `remove` failed when run again, but over HTTP took an id that never was | The command began with a drain, which needs a listed peer. The request checked nothing | The command goes on, and says that the peer is not in the cluster. Both refuse an unlisted id above all that were invited or removed |
| A second `join` or `host` on a directory in use replaced its `cluster.json` | Nothing locked the directory | `dev`, `host` and `join` lock its `logs` while they run |
| `join` panicked once its peers' files had been moved away | It took the first of no files | Fixed with [392](392-no-machine-can-be-added.md) |

**Cost.** None.

**Tests.** `test_repeated_commands.py`.

**Attacked.** Once in 31 times, `dev` said "running already" when it was started at once after a `kill -9`. It now waits up to 2 s for the lock. That has no test of its own.
