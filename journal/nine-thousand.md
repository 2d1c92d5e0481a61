# 9,000 peers under the full load

## The questions

A [seventh of the fleet](a-cell-a-third-time.md) failed and refused nothing, and its rough p99 of 1,073 ms was near the target. Some costs grow with the whole fleet and not with a cell:
the catalog's commits and feeds, a root's 64 relays, and the chance that some peer has just frozen. One machine cannot hold 9,000 peers, so only many can show which of these sets the wait.

1. Does the fleet carry all the appends and 20,000 queries an hour, and what does a slow query wait for? 250 machines of two cores, which is half the fleet's CPU. The seventh kept 28% of its cores busy, so that should do.
2. Can it load and read 300,000 stripes? The same machines.
3. What are the final code's figures at the fleet's full CPU?
