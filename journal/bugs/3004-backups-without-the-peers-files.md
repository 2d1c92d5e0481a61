# 3004. A backup could not be restored once five machines had been replaced

**Fixed.** An independent tester who worked from the manual alone backed up each peer's `dir` and `plan/`, after five machines had been replaced by `invite` and `join`. All 14 copies were whole, but five could not be started, and every query got `no_quorum`.

**Cause.** A peer that is invited, or admitted by `host`, has its file and key only on its own machine, apart from its `dir`. Nothing could make that file again.

**Fix.** The manual says to keep each peer's file. That does nothing for the backups that exist, so `shardcount reissue` makes a peer's file again from any copy of the authority, at any address. The new files name each other as seeds, since the founders may be gone. `restore` names the command when a file is missing.

| rejected | why |
| --- | --- |
| The peer keeps its file in its `dir` | A stolen disk would have the peer's key, with which the keepers give out its spool's key |
| `invite` and the founder keep the files that they issue | A copy of `plan/` from before would lack them, and the founder's machine would hold every peer's key after the authority was moved away |
| The file is kept in `dir`, sealed to the authority | It would also bring back listeners and keys, but helps no earlier backup |

**Cost.** A new file lacks the old one's listeners and `tls`. A spool whose five keepers all get new keys cannot be read.

**Test.** `recovery/test_backup_without_peers_files.py`: five peers of `dev` at new addresses, and all 28 peers of `host` on new machines.
