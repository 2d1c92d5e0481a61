# 3304. A stopping peer closed its ports for UDP 15 seconds before it ended

**Fixed.** An independent tester of the listeners found it. While a sender over TCP wrote on, 151 of 276 datagrams were lost uncounted, though the peer still ran.

**Cause.** One signal closed all sockets, and the peer then waited for the connection.

**Fix.** The ports for UDP close once the connections have ended, or have had their time (`collector::closing`).

**Cost.** None that was measured.

**Test.** `tests/listeners/test_ports_close_last.py`.
