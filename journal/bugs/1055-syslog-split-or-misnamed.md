# 1055. One syslog message became several rows, or got a wrong time or host

**Fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** Lines of XML in a message became rows. `CET` was a host. An offset after a space was not read.

**Cause.** Any `<` passed for a priority, and the pattern of times lacked those forms.

**Fix.** A priority needs digits and `>`. An offset may follow a space, a year or `UTC`. A zone before a host and a tag is no host. A zone's name is read if it has only one meaning. SQL's list was not used, since it would put a switch in China, with its `CST`, 14 hours off. Such a message gets its time of arrival, like one with no zone.
A tester of the fix found more forms, which are read now: `UTC +8`, and a zone before or after a year, or after an offset.

**Cost.** A host named like a zone, before a word and a tag, is taken for the zone.

**Tests.** `tests/listeners/test_syslog_split_or_misnamed.py`, `test_listeners_wrong_values.py`, and `crates/collector/src/parse/tests/headers.rs`. That tester's cases are in `tests/listeners/test_rates_that_go_on.py`.
