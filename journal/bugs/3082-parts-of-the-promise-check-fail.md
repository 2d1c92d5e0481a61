# 3082. Five parts of the promise check failed, and `stolen-peer` tested no revocation

**Fixed.** A run of the whole check on b1d9199f showed it. Each was a fault of the check.

| part | cause |
| --- | --- |
| `strangers`, `strangers-among-few`, `stolen-peer` | They expect a peer to take one version of the protocol, and greet with the lower of two |
| `backup-over-later-files` | The later history's receipts are still on the disks, so the alarm is right |
| `restarted-listeners` | A 57P01 from the old process, on an open connection, was charged to the new one |

[version-4-checked.md](../version-4-checked.md) has each replacement, and its second reading.
