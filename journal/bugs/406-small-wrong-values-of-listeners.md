# 406. Four small wrong values in the listeners

**Fixed.**

**How it showed.** Found by a tester of the clients, with messages made by hand. Each breaks promise 69.

1. A flow whose end was sent as 0 was dated in 1970.
2. An sFlow sample had no ports if it was a datagram's first fragment, or ended within the options of TCP.
3. A syslog message without a tag lost the start of its text to `app`: `{"user"`, or `date=2027-01-06`.
4. With a space after its priority, a message that named its zone got its time of arrival.

**Cause.** [343](343-times-and-counts-of-flows.md) had mended only a start of 0. One library reads a transport header only if it is whole and in no fragment, and another takes any first words for the host and the tag. The test for a zone did not pass over spaces.

**Fix.** In `collector/src/parse`, a date of 0 counts as not sent. Ports and flags are read from the bytes that are there, unless the fragment is a later one. In RFC 3164 a word with a double quote, a brace, a comma or `=` is neither host nor tag, and the text starts there.

**Cost.** A real tag with one of those characters is now in `message`, and its `app` is NULL. A plain first word of a text without a tag is still taken for the tag, as RFC 3164 has it.

**Tests.** `test_forms_of_flows_and_syslog.py`.

**Attacked.** An odd host such as `fw1,east` also lost a plain tag after it. It is the host again there, which has a test.
