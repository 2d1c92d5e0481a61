# A rotten length in the log

The simulation lost an acknowledged row, once it cut the power after destroying four peers. Nine fragments were left.

## The cause

A trace of every record that was written and recovered showed it:

| time | at one peer |
| --- | --- |
| 15.9 s | a bit flips at byte 6,031 of the log's newest segment. That is the length of a record which is no longer needed |
| 21.7 to 33.7 s | two rounds of scrubbing find nothing in the log, and status says that all is whole |
| 43.5 s | a piece is written at byte 8,743, synced and acknowledged |
| 45.5 s | after the power cut, recovery follows the lengths and stops at byte 6,245 of 8,958 |

A running peer reads a record at the place that it remembers, but recovery reached it through all the lengths before it. So the scrub
vouched for pieces that a restart would lose, and new ones were acknowledged behind the damage. The limit was known, and was
thought harmless because such stripes are rebuilt. But it is a fifth loss that nothing can see until the other four have happened.

## The options

| option | |
| --- | --- |
| the scrub follows the lengths too | pieces are still acknowledged behind the damage for up to a day, and one bit still costs up to 8 MiB of pieces |
| store the length twice, or at both ends | survives a bit, but not a bad sector |
| try every byte as the start of an envelope | each try may hash megabytes, and a client could put an envelope into a string, to be found when its record is torn |
| **a random sync marker before each record** | 8 bytes on a record of 200 or more. After damage recovery searches for the next marker, so a record depends on no bytes but its own |

Any change makes a seed another run, so its passing would have shown little. For the check, the marker was fixed and the flip was put on
the same length. The run then lost the same rows at the same millisecond if recovery stopped at the damage, and none if it searched.

## The siblings

Both have tests in `crates/store/tests/faults/log.rs`, which failed first.

- The scrub read an open stripe's records through their open file, and so passed a segment that had been deleted. Only status noticed that.
- Of two copies of a piece the first was kept. If a kill had left that one unsynced and the piece was put again, the synced copy was tidied away.

The catalog's log also stops at its first damaged record. That is safe for another reason: a voter never trusts its disk to be
new, and writes its files anew from memory in every period.

## What is left

The search passes over 4 KiB at a time where the disk refuses to read, so it can miss a sound record that begins that near a bad sector.
