# A real cell, a third time

## The question

Stand-ins now share their work, relays share their doubts, connections are paced, and the relay and the scans cost less. [Two runs on 112 machines](what-a-slow-query-waits-for.md) with some of that had rough p99s of 1,307 and 1,762 ms.
Does the whole meet the cell's targets, and what does it gain over c29f7d28 on the same machines? The targets are stated for 140, and loopback shows none of what set those tails.
