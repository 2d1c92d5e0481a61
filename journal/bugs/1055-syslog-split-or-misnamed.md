# 1055. One syslog message became several rows, or got a wrong time or host

**Partly fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** Lines of XML in a message became rows. `CET` was a host. An offset after a space was not read.

**Cause.** Any `<` passed for a priority, and the pattern of times lacked those forms.

**Fix.** A priority needs digits and `>`. An offset may follow a space, a year or `UTC`. A zone before a host and a tag is no host. A time in a named zone such as `CET` still gives way to the time of arrival.

**Cost.** A host named like a zone, before a word and a tag, is taken for the zone.

**Tests.** `tests/listeners/test_syslog_split_or_misnamed.py`. The named zone in `test_listeners_wrong_values.py` still fails.
