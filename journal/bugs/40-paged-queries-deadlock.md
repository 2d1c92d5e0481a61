# 40. Four `count(DISTINCT)` at one peer deadlock

**Fixed.**

Four paged queries at one root all timed out with every peer idle, and other peers' queries that had it relay a page stuck too.

A root relays every eighth page itself, and did so inside the query's own future. The pager polls its pages in flight only while it is asked for the next. So a page could sit unpolled
with one of the peer's two permits for pages, while the query waited for an inner page that needed one. Scan permits, turns and claims on rebuilt columns could be held in the same way.

Every round now runs as a task of its own (`Root::spawn_round`), which is aborted when its asker goes away. The future that a pager leaves unpolled holds only that task's handle.
Within a round, a future is left unpolled only for a merge or a bounded wait for memory.

It costs one spawn and one more copy of the job for each round. `test_paged_queries_at_once.py` shows it.

**Attacked.** Distinct counts, quantiles and top-k were asked for three at a time at two roots, while peers died and froze. None of 1,307 queries hung.
