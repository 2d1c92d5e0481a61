# 197. A starved peer answered long after the timeout, and kept what ended queries had queued

**Fixed.**

Found while trying to bring about [bug 85](85-seen-and-never-traced.md). A root that ran for 20 ms in every 220 answered a query after 15.6 s, whose timeout was 3 s.

The timeout ended when the rows were computed. Writing them out as JSON came after it, waited in the peer's queue for as long as that was, and did not stop when the client left. It now counts against the timeout, and
stops after the next MiB. The same load then had every reply within 4.3 s.

A sibling was found by reading. Work that nobody waits for is skipped when its turn comes, but until then it kept its input, such as a fetched column or a long message. On a starved peer that turn may be far off. The input now goes with the one who waits.

**Cost.** A query whose rows were computed just in time, and take long to write out, gets `timeout`.

**Tests.** `test_starved_peers.py`, the third, and `dropped_work_lets_go_of_its_memory_before_its_turn` in `host`.
