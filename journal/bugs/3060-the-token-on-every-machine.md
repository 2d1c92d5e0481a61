# 3060. `host` left the administrator's token on every machine

**Fixed.** An independent review followed the manual's recipe, which exports `SHARDCOUNT_TOKEN` everywhere. All 13 other machines had it in plain text in `cluster.json`.

**Cause.** `host` wrote down whatever token it was given.

**Fix.** Only a machine that has the authority does. On the others, the next start of `host` takes the token out of the file.

**Cost.** Commands on those machines need `SHARDCOUNT_TOKEN` or `--token`. `bench` knew neither, and now takes both.

**Test.** The end of `test_host.py` searches every machine's files.
