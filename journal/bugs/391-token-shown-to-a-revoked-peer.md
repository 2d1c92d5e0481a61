# 391. The commands show the token to a revoked peer

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. After `revoke p7`, a thief listened at p7's address with its certificate. `token list`, the guide's next step, now and then sent it the administrator's token. That breaks promise 64.

**Cause.** Each command begins at a random peer of `cluster.json`, and `revoke` kept away from p7 only for its own request. Even that failed if `--peer` named p7. Pings carried the token too, and `invite` put p7 into join tokens.

**Fix.** `revoke` marks the peer in the `cluster.json` that it is given, before it sends anything, and says so if it cannot. The commands and `invite` pass over marked peers, and `dev`, `host` and `join` keep the marks
when they write the file anew. Pings carry no token.

A client cannot learn of a revocation before it has chosen whom to ask. So other copies of the file, `--peer` and other programs must still be told by the operator, as `revoke` and the guide now say first.

**Cost.** A `revoke` that is refused leaves its mark too.

**Tests.** `test_commands_after_revoke.py`.

**Attacked.** A tester ran `revoke p07`. The peers read that as p7, but the command compared the text, so it neither marked nor shunned p7, and did not say so.
Now it reads the number first, refuses what is no id, and says so if `cluster.json` does not list the peer.

Another stopped `dev` while it started, and the marks were gone. The old file is now kept aside until the new one is written. And a reader of the documents saw that `bench --cluster` paid no heed to the marks. It now refuses a file that has one.
A tester of that found that `bench --dir` deleted the marks, and that a restarted `dev` showed the token to p0 though it was revoked. The first refuses too, and the second asks another peer.
