# Sealing small appends well: three designs, none built

## The problem

On a feed, slice 0 has 1.16 times the mean of `traffic`'s rows and 3.4 times that of `errors`, since every zone fills from it. Every block has rows of most switches, so `one_switch` reads 4.6 bytes for each row of the table. And padding is stored.
Prototypes on rewritten files gave 14% and 70% fewer rows at the fullest holder, an eighteenth of the bytes and half the CPU for `one_switch`, and 7% less disk from the order alone.

Each design changes what is stored. This entry has what reading the code showed. Only [the last section](#measured-on-large-stripes) was measured.

## Even slices

Row `i` of a zone would go to slice `(first + i) % 10` in the zone's last line. `first` is a hash of the zone's rows, minutes and bounds, so a retry is dealt alike, and it tells a member nothing new.

- **Storing it.** Working it out at each read would unpack the times and bounds, which lazy directories avoid. The flags have only three spare bits. But `rows + 5,120 × first` fits the 16 bits of a zone's rows, leaves old directories as they are, and is in the digest already.
  `Zone::lines_of`, `Directory::{filled, lines_of}`, `Zoning::deal` and `Weights::balance` read it.
- **Two families must keep slice 0.** Their rule of sight rests on lines that fill from there (`layout::diagonal`).
- **So must a table with a family of only its time and index columns.** With three families, a lone row in slice 0 shows one disk its first two, and `Schema::new` therefore never puts such a family third. A lone row in slice 5 shows slot 5 the first and third, and the directory gives it the second.
  For all other tables the argument holds in any dealing: a slot is never blind to a family whose parity it stores, and the family that it is blind to has a column that no directory shows.
- **It cannot begin with the floor.** An append that is tried before the floor rises and again after would give a slot two families of a row. So it must be fixed when a table is made, as `cuts_hours` is, and tables that exist never gain.
  That is a new field of `Schema`, which version 3 has in its commands, its state and its views. This is what stopped it.
- **It may cost disk.** Slice 9 of `errors` is nearly all zeros now. Turned, every lane has gaps at random, and a lone row's parity has ten multiples where it has one. The prototype's gain in bytes was measured only without padding.
- A holder unpacks lines, and those stay as many. So the gain in time is less than that in rows.

## Zones in order of the index

Each member can reorder alone, since a line moves alike on all 14. But members exchange bitmaps of lines, and seal at different moments, so one name must mean one order everywhere.

- A full name keeps the order of commits. A sealed member serves it by undoing the order as it reads, which is slow, and is needed only until all 14 have sealed, for a snapshot within the stripe, and for repair. So digests, prefixes, scraps and `recover` stay as they are.
- A second name means the stored order. A relay uses it once the catalog says that all 14 have sealed, and the snapshot sees the whole stripe. The order must follow from the directory alone, so that repair and old files agree: reorder just the stripes of over 4,096 appends, which version 3 never made.
- Folded stripes have only short names, so repair needs a third, for a short name in the order of commits.
- The file stores the permutation, since appends share snapshots. Mirrors, strays, and the caches of directories and rebuilt columns must each be of one order.
- **A dashboard loses.** A minute's rows are 12,000 neighbouring lines now, and would lie in 140 places, so an end of a window would read whole lanes. Measure that before building it. The heavy queries, which set the p99, gain nothing.

## No stored padding

Only data lanes have padding. Leaving it out needs a lane that is scanned through its mask, or an expansion at each read.

With even slices there is a better way. If one zone's last line fills slices 0 to 3 and another's 4 to 9, the sum of the two lines is a codeword. Each member can add them alone, parity too, and `errors` would have a third of its lines.
But two zones then share a line, which the coded sums, the times' bases and the heaps all assume never happens.

## The order to take them in

Even slices first, at the next change of `Schema`, and only if the disk allows. Then shared lines. Zones in order come last, and only for tables that are read mostly by their index.

## Measured on large stripes

One real stripe of each table, from a feed of 140 switches. The lanes of all 14 files were packed again in each form. *Unpadded* leaves out the padding of the data lanes, and the zeros at the end of each zone's heap.

| bytes for a row | now | in order of switch | unpadded | both |
| --- | ---: | ---: | ---: | ---: |
| `traffic`, 2.0 million rows: data | 31.4 | 28.9 | 27.1 | 26.2 |
| parity | 23.6 | 22.9 | 23.6 | 22.9 |
| directories and checks | 2.5 | 2.5 | 2.5 | 2.5 |
| all | **57.5** | 54.4 | 53.2 | **51.6** |
| `errors`, 109,000 rows: data | 36.2 | 33.0 | 24.8 | 22.9 |
| parity | 81.5 | 80.0 | 81.5 | 80.0 |
| directories and checks | 29.2 | 29.2 | 29.2 | 29.2 |
| all | **146.9** | 142.2 | 135.5 | **132.0** |

So both together save a tenth, and would take the disk from 0.55 to 0.50 of the CSV. **They cannot reach 0.42.** Even with no directories and checks it would be 0.47.
What stands in the way is parity, which is 43% of the bytes and gains 3%: it takes parity of the packed bytes. We had guessed that order would gain more in larger stripes. It gains 5%, where it gained 7.

Neither was built:

- **Order** needs the three names above, and loses a dashboard's ends. The prototype's gain over 26 scans was 4% of the CPU.
- **Unpadded lanes** decode in 0.84 of the time, at 0.7 ns a value, which is 2 to 3% of a scan. Taking each selection through the mask would spend about that (argued).
  And every lane that is sent to a stand-in would first have to be spread and packed again, which is on the path of the slowest queries.
- **Unpadded heaps** are the best of these. They inflate in 0.28 of the time for addresses, and 0.14 for messages, less the time to put the zeros back.
  By the profiles that is up to a quarter of `message_search`, and a tenth of the three queries that group by `src_ip`. Over both mixes it is 2% of the CPU, and 1% of the disk.
  It should come with text in separately compressed blocks, so that [a few strings](cost-of-a-step.md) can be read from it too.

Even slices were not measured again. No row's place changes at sealing, and the dealing is as it was, so the privacy argument stands.
