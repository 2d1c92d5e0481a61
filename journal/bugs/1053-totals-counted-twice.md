# 1053. Running totals were counted twice, or merged

**Partly fixed.** An independent tester of the listeners and of `load`, and reviews of the project's documents and journal, found it.

**How it showed.** 1,000,040 bytes became 2,000,040. A total that wrapped was counted in full. An exporter that moved away and back had 19,000 bytes for 10,000.

**Cause.** Version 9's ends can go back by a second. A report that followed no other counted in full. Nothing looked at a gap in the sequence.

**Fix.** An end may go back by under a second. A later report with a known key and start that follows nothing is a baseline. So is each flow's first report after a gap of over 30 seconds in the sequence.
Flows that differ only in their TCP flags are still merged: the saved report has no place for flags. A shorter absence, or one across the listener's restart, is not seen.

**Cost.** A quiet exporter's lost datagram costs one report of each running flow, counted as `no_baseline`.

**Tests.** `tests/listeners/test_totals_counted_again.py` and `test_listeners_wrong_values.py`. `test_two_flows_that_differ_only_in_their_flags_both_count` still fails.
