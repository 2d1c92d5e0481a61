# 55. Stored values reached status, logs and terminals, and any local user could read fragments

**Fixed.**

**How it showed.** The reason for abandoning a rollup quoted a value, to an append token, in a log and in the catalog. An error passed a
stored escape sequence to the analyst's terminal. Peers' files had the mode 644.

**Cause.** Errors quote the value that they are about, and only the shell's tables were escaped. A peer kept the umask that it was started
with.

**Fix.** The reason names only the kind of error. The commands escape control characters in every error, and in any format of answer that
goes to a terminal. The PostgreSQL port blanks them in its errors. A peer sets its umask to 077, and closes its `dir` to others, which also
covers the files that were there.

**Cost.** To see which value a rollup failed on, run its query. A backup must run as the peer's user, or as root.

**Tests.** The two of `stored_value` in `test_lesser_and_revoked.py`, and
`test_peer_files.py::test_no_other_user_can_enter_a_peers_directory`.

**Attacked.** Seven rollups were made to fail on a stored value with escape sequences. With a cast to `DATE`, the value still reached status, the map and the logs: "the spelling ... is not
supported" is another kind of error, and only one kind was stripped. Now both are, and the kinds that may pass are listed one by one. The test has that case.
That also hid a rollup's own limits, such as too many buckets, as `test_hostile_appends.py` showed. They are now a kind of their own. No escape reached the commands' output.
