# 392. No machine can be added without p0's file, or with the operator's certificate

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. Once peers had `tls` set, `invite` failed with `UnknownIssuer`, and a restarted founder under `host` admitted nobody and gave no reason.
Once p0 was retired and its file deleted, both failed to read that file. That breaks promise 50.

**Cause.** Both trusted only the cluster's own authority, and both took `p0.json` as the pattern for new files.

**Fix.** `invite` takes `--authority` and `SHARDCOUNT_AUTHORITY`, like the other commands. `host` and `dev` also trust exactly the certificates that their own peers' files name (`client/src/trust.rs`).
The pattern is the first peer's file that is left, or else `template.json`, which is written at founding and has no key. With no peer left to run, `host` and `join` say so, where they used to panic.

**Cost.** None. A directory from before this has no template, and needs one peer's file.

**Tests.** `test_adding_machines_later.py`.
