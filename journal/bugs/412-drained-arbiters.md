# 412. Drained peers are made arbiters again

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. Four of 18 peers were drained and still ran, and four others were away for 15 s. After a blackout the drained ones and one other stayed off.
With 13 of its 14 peers up, the cluster answered nothing. That breaks promises 48 and 27.

**Cause.** To fill the panel to 14, `Panel::wanted` took any peer that was up before one that was down, even if its drain had ended.

**Fix.** Drained peers come last.

**Cost.** None: the panel is what it would be had they been switched off at once.

**Tests.** `test_a_drained_peer_is_not_made_an_arbiter_in_place_of_one_that_is_away` in `test_retiring_peers.py`.
