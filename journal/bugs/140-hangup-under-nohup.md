# 140. Under `nohup`, a hangup stopped all of a machine's peers

**Fixed.**

`dev`, `host` and `join` caught SIGHUP to stop their peers in order, and so undid `nohup`. Closing the terminal then ended them all. The kernel also sends that signal
to a background job that has a paused process when its shell ends.

They now leave the signal alone if it was ignored when they started. So do `load`, `demo` and `bench`. It costs nothing. It is read from `/proc`, so it holds only on Linux.

Test: `test_under_nohup_a_hangup_ends_no_peer` in `test_dev.py`.

**Attacked.** `dev` ran under the real `nohup` in an interactive shell, whose terminal was closed while a peer was paused. Then every peer and the job were sent SIGHUP. All 14 ran on, and SIGTERM still stopped them.
