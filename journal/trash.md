# The trash, and clocks that jump

## The problem

Three small accidents deleted a table for good: a `DROP TABLE` of the wrong name, a retention of `'3 m'` ([bug 511](bugs/511-slip-in-a-retention.md)), and ten seconds of a wrong
time server ([bug 510](bugs/510-wrong-time-server.md)). The last two were shown on real processes. The remedy is to wait a day before deleting. That raises three questions:
what a day is when the clocks are the suspect, how rows come back without changing an old answer, and what may be deleted when the disks fill meanwhile.

The options below were weighed by reasoning, and only the chosen ones were built. [What was run](#what-was-run) is at the end.

## Where the trash is

| | |
| --- | --- |
| a mark and a date on each stripe | The catalog is to hold 26 million stripes, and a drop would rewrite all of a table's |
| a folder on each member's disk | Nobody repairs it, and a restore has to find ten fragments of each stripe again |
| **a record for each table, with the stripes left as they are** | chosen. Repair, moves, drains, the scrub and status needed no change but one: a member looks a stripe's schema up among the trashed tables too |

A dropped table keeps its producers. Forgetting them would store a retry twice after `UNDROP`. The price is that a drop frees their room only at the purge. Its rollups' builds are
deleted at once and only the definitions kept, since the next table of that name needs the rollups' names.
Its labels first counted towards the limit on definitions, and a look-up table that was remade 305 times in a day then stopped every `CREATE`. They now count towards the labels' budget, whose end only costs space.

Expired rows need no new place: they are those between the floor and the horizon. A retention of minutes moves its horizon every second, which is 86,400 steps a day, and every peer is sent
the whole record at each. So at most 64 batches have an age of their own, and 256 horizons are remembered. When two batches are joined the older waits for the younger.
A unit test of 1,440 steps in a day finds no batch longer than an hour.

## What a day is

| | |
| --- | --- |
| a date in the record | The wrong time server would empty the trash too |
| a timer in the detector, as the 30 seconds had | Each restart or change of detector begins it again, so it may never end |
| **ticks in the log** | chosen. A tick says how long the previous one has been known, by monotonic clocks, and is refused if another came in between. So two detectors never count the same time |

A record gains nothing from the first tick after it was made, since that tick's time began earlier. Every peer runs a stopwatch, and the detector takes the middle one, so its own restart loses nothing.
A blackout loses its own length and the time since the last tick. That only makes the day longer.

## What a jump is

Each tick also records the wall clocks' time. The next expects that time plus what has passed, and the difference is the clocks' *lead*.

- **A blackout looks exactly like a jump,** since no monotonic clock survives it. A threshold alone would either ask for a confirmation after each restart, or let a jump of twenty minutes erase a retention of ten.
  So there are two levels. Rows always expire by the time without the lead, which needs no confirmation. A lead of over 30 minutes also holds expiry.
- **The median is not enough.** The old rule took the time that most clocks had reached, with silent ones lowest. With a few clocks behind and a few peers down, that falls by years and recovers, which would be two jumps.
  So the cell gives an interval, and the expected time moves only if it is outside that.
- **A slow catalog is no jump.** The expected time lags by as long as the last tick took to arrive, and with syncs of 1.1 s the first version found a lead of 13 s in 90 s.
  Each peer now says whether its two clocks have kept pace since the tick before. If most have, up to a minute counts as delay.
- **One cell keeps the clock,** until its tick is overdue. Two cells with different time servers would otherwise record a jump at every turn. Each other cell expires by the earlier of its own time and the expected one.
- **Clocks that go back take the horizon back.** Nobody can tell which of the two times was right, and showing rows is the safe error. This also covers a cluster that was founded under a wrong clock, or whose administrator confirmed one.
  If those times are purged already, their rows are refused. Judging that by the receiving peer's clock was rejected: one peer at 1970 would refuse every late row.

What is left: the first reading is believed, a lead of under 30 minutes is believed at 86 seconds a day, and clocks that gain under 2 seconds between two ticks are followed. In each case the rows still have their day in the trash.

## Bringing rows back

A longer retention adds a horizon that is earlier than the last. Three things had relied on horizons only rising:

- Raising the floor dropped every horizon under it. Dropping one from the middle would give its snapshots the horizon before it, so only the oldest go.
- The catalog forgets at which times a table has rows once they expire. The range that came back is now noted as one that may have rows, so a later purge refuses the snapshots that saw it.
- A deletion on its way was safe if the floor was under the horizon. Rows can now come back and expire again in between, so each names the snapshot at which it was decided.

A table that comes back counts as made at that snapshot. Reading it at snapshots from before the drop would be possible, but it may have another name by then.
A commit that was refused during the drop is "refused for good", so one that was born before the return is refused too.

## Full disks

Some disk among 9,000 is always full, so "a disk is full" would abolish the trash. The rule is that fewer than 14 peers of a cell have room. The catalog's mark does not tell a full disk from a failing one, so peers say it in their heartbeats.

A batch is *sudden* if it is the first after a retention was shortened and has rows from before that, or if it has rows that were overdue by more than a step. The second covers a confirmed jump with no further record.
The floor cannot skip, so a sudden batch also protects all that follow it, for its day.

## Old logs and old files

A log of version 22 must replay with its old effect, since members have acted on it. So the old commands gained fields whose defaults mean that effect.
Old peers' files have `expiry_delay_ms: 30000` written out, so a new default for that key would have reached no upgraded cluster. The day is a new key, and the old one keeps its meaning as a least time.

## What was run

`simulate --trash` adds three owners who drop tables or shorten retentions, sometimes purge, and take it back, while all clocks jump by a year. Before the mends of the labels, the first reading and the slow catalog,
60 of its seeds passed, as did 200 with `--alter`. Each planted bug was caught:

| bug | first seed | by |
| --- | ---: | --- |
| `purge-takes-all` | 0 | `comes-back` |
| `restored-in-the-past` | 0 | `restores-exactly` |
| `jump-believed` | 4 | `comes-back` |
| `trash-aged-in-advance` | 8 | `comes-back` |
| `restored-under-the-floor` | 9 | `restores-exactly` |
| `full-disks-purge-all` | 28 | `comes-back` |
| `trash-aged-by-clocks` | 29 | `comes-back` |

A purge that arrives after its rows have come back and gone again has only unit tests.

**A wrong guess.** Ticks first rested for five minutes while nothing could expire, to spare an idle log. In seed 0 a blackout of 2 s then left a lead of 73 s, and the last rows expired too late.
Forgiving that rest at the first tick failed too, since the retention was set before that tick. Ticks now come every 30 s whatever there is.
Seed 47 had a lead of 83 s after long outages, in which the time could not be counted. That delay is by design, so the end of a run now waits for the lead that status reports before it demands that all has expired.
