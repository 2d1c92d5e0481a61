# 1088. A zone's outage pauses appends for 8.5 s

**Open.** A review of the documents found it.

**Cause.** No detour is formed until enough of the silent peers are marked down.

**Fix.** None has been tried yet.

**What is left.** A zone's outage can pause appends for over 5 s. On busy cores a rollout copies fragments and fails queries. **Meanwhile.** Retry.

**Tests.** None fails on one machine. `test_appends_pause_for_at_most_5_s` showed it only for a zone that status now calls needed (1081).
