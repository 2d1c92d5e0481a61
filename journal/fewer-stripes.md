# Fewer stripes

## The problem

A cell of 140 switches made 1,211 stripes a day. `traffic` closed at 250,000 rows, and `errors` at 4,096 appends, with 13,600 rows. Late rows stretch each stripe over a day, so each end of a window met a day's stripes.
With tiny stripes as stand-ins, a sixth as many had cut a query's fixed cost three- to fourfold. Thirteen months were 30 million stripes, which no voter has the memory for.

Writers already stay with one home for a *lot* of 15 minutes. So the aim was one stripe for each table and lot: 192 a day.

All timings here are from 14 peers of one thread on four cores of a machine with a load of about 150. CPU times repeat to about 20%, and waits far less well.

## Which stripes grow

| option | verdict |
| --- | --- |
| All | A bulk load of 50 million rows would be 25 stripes over ten homes, and loads, tasks and mirrors are evened out by stripe. Not built |
| A limit that is a fraction of the cell's rows | Even at any size, but a feed would have its real stripes only after 15 hours, and no benchmark would see them. Not built |
| The writer marks a commit when rows come quickly | A new shape of the commit, and a rate that decides what is stored. Not built |
| **Those whose appends have at most 1,024 rows on average** | Chosen. It follows from the stripe's own record and the floor, so old logs replay as they did, and bulk loads are untouched |

The limits are in `records::stripes::limits`: 2 million rows, 32,768 appends, twice the weight and five times the symbols. Long strings keep the old weight.
The catalog does not know whether 250,000 was the default or the operator's word, so that one number is taken for the default.

**Raising the limits was not enough.** Writers take the lighter of two homes, and a stripe that fills makes its home the heavier one in the middle of a lot. So while there is one lot, open stripes no longer count as load.
One day of one table, by the state machine with 140 peers (`a_feed_makes_about_one_stripe_for_each_lot`):

| stripes, and the fullest peer over the mean | 10 homes | 40 homes |
| --- | --- | --- |
| before, by computation | 616 | 616 |
| larger limits alone | 134, 1.70 | 145, 1.57 |
| and open stripes left out | **96**, 1.48 | **96**, 1.77 |

A feed at 20 times real time drew two lots, since the rate was taken over a fixed 8 s. For small appends that span now follows a stripe's age.
The 10 s after which an idle stripe closes are still fixed. They change no shape while a lot lasts longer than that.

## What it gains: a smaller catalog, and no quicker queries

Two feeds of 140 switches, read by one program with lazy directories. The old one has 3 hours in 152 stripes. The new one has 1.5 hours in 14, which closed by age, since the machine could not keep the pace.
Each figure is all peers' CPU in ms for a window that meets every stripe, less that for one that meets only the first. They are medians of 60, in three alternating runs.

| | old, 3 hours | new, 1.5 hours | for an hour: old, new |
| --- | --- | --- | --- |
| an end of `totals` among late rows | 33, 36, 38 | 17, 16, 16 | 12, 11 |
| the same for `errors` | 8.2, 9.9, 11.5 | 4.0, 3.6, 3.6 | 3.3, 2.5 |
| a switch that the cell lacks | 8.6, 8.3, 9.9 | 5.7, 3.6, 4.0 | 3.0, 3.0 |

Those figures also hold a round of tasks that is paid once. So the end of `totals` was then moved from where it meets 30 minutes' stripes to where it meets 90 minutes'. That added 7.2, 9.7 and 8.0 ms on the old feed, and 10.3, 11.6 and 11.7 on the new one.

**So a query's fixed cost did not fall, and the wrong guess was that a stripe costs the same whatever its size.** The stand-ins had a few zones, and a real large stripe has 40,000 zones in 190,000 lines.
An end costs about 0.4 ms in an old stripe and 2.3 in a large one, though it finds only some ten rows there. A week was not measured.

Two costs by zone were then removed, and the runs above repeated. The slopes are from after both.

| change | by itself |
| --- | --- |
| The few zones that span a day have a shelf of their own (`directory::by_time`) | Looking at zones was 15% of the profile of `totals`. But no gain showed: 37 to 44 ms on the old feed, and 16 to 17 on the new |
| A sealed stripe keeps a bit for each index value that some zone covers (`directory::covered`) | A switch that the cell lacks: from 8.9 to 5.2 ms on the old feed, and from 4.4 to 3.5 on the new |

The rest of that profile is flat. Each step of an end makes, scans and sends bitmaps of all the stripe's lines, 24 kB for each slice, which is the likely cause. Lists of lines for sparse selections would be the cure, and were not tried.

What is certain is the catalog's gain: a sixth of the stripes, moves, files and names. Scans cost the same for each row, within the noise, and all answers equalled DuckDB's.
Fragments take 61.8 bytes a row, against 62.1 for other rows in the old stripes.

## What it costs

**Open stripes have no rollup.** One of 1.6 million rows is the worst moment of a lot. The old program had about 120,000 rows open, which is its mean. An append came before each query. CPU in ms:

| | old | new, at first | with lazy directories, and zones summed without a list | the same, a holder out: first query, and MB moved |
| --- | ---: | ---: | ---: | ---: |
| `totals` | 54 | 140 | 85, 105 | 80 to 303, 1.0 |
| `bytes_by_hour` | 45 | 174 | 126, 128 | 139 to 200, 0.6 |
| `apps_in_region` | 32 | 110 | 70, 67 | 175 to 204, 8.7 |
| `rtt_percentiles` | 55 | 133 | 85, 94 | 110 to 459, 4.4 |
| `duration_histogram` | 34 | 87 | 59, 62 | 81 to 218, 4.5 |

So a dashboard pays a cell 25 to 80 ms more at the end of a lot, and half of that on average. The two changes of the fourth column were not timed apart.
With a holder out, the old program moved at most 0.6 MB. Now 8.7 MB go to one stand-in, which is 0.7 s at 100 Mbit/s. It is paid once: appends need all 14, so the stripe stops growing, its rebuilt columns are kept, and it closes after 10 s.
Rollups of an open stripe's prefix would remove both costs, and were not built.

**Memory.** The largest peer's anonymous memory in MiB. Thirteen of the 14 were voters of this one cell.

| | old | new |
| --- | ---: | ---: |
| taking appends | 53 | 69 to 74 |
| dashboards, with a holder out | 41 | 88 to 91 |
| sealing, and a restart | 41 | 105 to 107 |
| four emptied disks at once | 42 | 70 to 74 |

A voter of 64 cells has up to 3.2 million open appends, which is 37 MiB by computation.

- **Sealing** held a fragment five times over, in one piece of work. It now joins 512 pieces, or checks and compresses one lane, in each turn on the compute pool (`store::sealing`).
  While all 14 sealed at once on four cores, a small query that usually took 16 ms took at most 142. In a run beside other tests it took 429. The old way was not timed on large stripes.
- **Rebuilding** a stripe of over 65,536 lines goes a column at a time, and a large heap in runs of zones (`rebuild::parts`). The catalog cannot bound the heap, since it does not see strings of under 56 bytes a row.
- **A rollup's build** is never less than a stripe, and a builder with the usual memory takes 2 million rows. With far less memory, a rollup with nearly a cell for each row may no longer be built.
- **Piecing a fragment together** from five damaged ones goes by append. It gets another five minutes for each 4,096 of them. That was not tried on a large stripe.
