# What a stripe costs a query

## The problem

A stripe with next to no rows cost a scan 50 to 170 µs and 300 to 700 bytes, and a dashboard 8 µs. A relay also held some hundreds of bytes for each stripe in the span, all at once. A year of a cell has 400,000.

14 peers, 6,000 stripes of 20 rows, so that every peer has all of them. CPU of all peers and bytes for each stripe, as means of three queries that repeat to about 15%:

| µs, bytes | dashboard | filter | top-k over two families | the same over 1,500 stripes |
| --- | --- | --- | --- | --- |
| before | 4.5, 14 | 69, 302 | 215, 556 | 129, 708 |
| ids as gaps, short reads not timed | 4.8, 14 | 66, 284 | 201, 528 | 125, 682 |

## Waves: kept

A relay takes 16,384 stripes at a time from its view, for the census and for the scan (`relay::sought`). A rollup is chosen and read once for all of them. That bounds what a round holds to some 10 MB, by computation. It was not measured at a year's size.
A later wave is never refused as new work. `Options::wave` lets tests and the simulation have several waves.

Cutting the span by time would have needed no new code, since retention already splits a round in parts. But it bounds nothing for a table without times, or with stripes that span months.

A step now counts each stripe as 128 rows when it asks whether it is small. Thousands of tiny stripes used to go ahead of all other work, in one piece.

## The census remembers: kept

All that a stripe under a rollup cost was that 14 members looked it up in their views and stores. A member now keeps the ids of the sealed fragments that it has found, and forgets them all when its store loses any, or after `recover`.
So the answer is what a full look would give. **Its gain was not measured,** and can be at most the dashboard's 4.5 µs. Asking the store by id alone would have been simpler, but would not see a fragment with another name than the catalog's.

## What is left: the scans

Our guess was that names and look-ups were their cost. They are a sixth or less. The rest is a read for each lane of each slice, at about 2 µs each, and past 2,048 files a peer opens and parses each again for every step, which is the step from 125 to 200 µs.
For a full stripe, whose rows take a millisecond or more, that is a tenth or less, so it was left. The cures are in the store: one read for a small file's lanes, and a cache of descriptors that is weighed in bytes.

Gaps save a byte of each name here. They should save five in any cell but the first, whose ids are short anyway. Most of a name is its digest.
