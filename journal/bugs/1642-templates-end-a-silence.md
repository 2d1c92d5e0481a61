# 1642. A listener that heard only templates counted what another had counted

**Fixed.** An independent tester of the clients found it. A balancer gave one listener an IPFIX exporter's templates and the other its records. When the turns shifted, 60,000 bytes became 102,000.

**Cause.** Templates take no number, so the second listener saw no gap, and its [trial](1053-totals-counted-twice.md) ended. The first took each message of templates for the end of a silence, and so bridged all gaps.

**Fix.** Once records have been missed, only records end the silence (`Presence::silence`).

**Cost.** A lone listener that loses all of an exporter's records for over 30 seconds takes baselines, also if it hears templates meanwhile.

**Tests.** `test_whatever_comes_between_its_reports` in `tests/listeners/test_totals_count_once.py`, since totals [count at their end](../flows-counted-once.md).
