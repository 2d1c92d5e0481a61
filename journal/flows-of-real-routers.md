# The flows of real routers

No rate is awaited, presumed or lent between ports any more: see [flows-counted-once.md](flows-counted-once.md).

**The problem.** Captures of Cisco, Juniper and MikroTik routers showed sums that were 1,000 times too small, or missing, mostly with no counter moving ([540](bugs/540-flows-of-real-routers.md),
[541](bugs/541-one-exporter-too-many.md)). Each case had a small cause. The common one was that the listener guessed wherever it did not know.

The options below were weighed by reasoning, and only the chosen ones were built. The measurements are in the last section.

## Which rate

Every announced rate is ranked by how well its scope fits the flow: sampler, template, interface, and then how near its source id is. There are three outcomes, where there were two: a rate,
no sign of sampling, and *unknown*. Unknown is dropped and counted, unless the operator has given a rate.

| case | options | chosen, and why |
| --- | --- | --- |
| IOS XE's samplers are under source id 6 | Share all of a sender's rates; or only those of ids without flows | The second. Line cards may number their samplers independently |
| A template for a rate has come, and no rate | Store as unsampled; drop for ever; drop for a while | Drop for an hour. A router with an empty table of samplers would otherwise lose all its flows for good |
| Two rates fit equally well | The latest, as before; drop | Drop. The latest was wrong for one of the two |
| A rate with swapped bytes | Swap it back; drop | Drop. 256 and 65,536 are each other's swaps, and both are plausible |
| A rate is no longer announced | Keep it; let it lapse | It lapses after two hours, but only if it used to be repeated. Since rates are saved, one that never lapsed would outlive the sampling for ever |

One guess is left. A flow that names no sampler, from an exporter that has never sent options, looks exactly like an unsampled one. Holding such flows until options may have come would take up to half an hour of
complete records in memory, and dropping them would lose the start of every unsampled exporter. `default_sampling` is for this.

## Which stream

RFC 3954 knows a stream of version 9 by its address and source id. Leaving the port out is the short mend, but two programs on one machine then overwrite each other's templates, which had worked. So each port keeps its own,
and borrows only what it lacks. Sequence numbers tell the cases apart: a new port that goes on counting is the same exporter, and one that starts lower has restarted, so its old rate is in doubt.

## How many exporters

A larger least-recently-used table would only move the cliff: exporters take turns, so one too many evicts each just before it is needed. Refusing newcomers loses only those. The limit is in bytes, since an exporter takes
from 300 bytes to megabytes. Known exporters have 4 MiB more to grow into, so a router that restarts with a new port is no newcomer.

## Gaps in sequence numbers

They have metrics of their own, and are no `reason` of a drop: a gap also covers `socket_full`, and the units differ between protocols. A counter cannot fall, so the net count is kept inside, and a scrape shows the highest
that any scrape has seen. A datagram that is merely late is then counted only if a scrape falls between it and its successor.

## Measured

On a busy machine, in CPU time of the listeners' thread for one record, two runs each:

| | f03f0682 | now |
| --- | ---: | ---: |
| RFC 5424 over TCP | 1.13, 1.54 µs | 0.87, 0.87 µs |
| RFC 3164 over TCP | 1.50, 1.66 µs | 1.92, 1.78 µs |
| NetFlow v9, 30 sampled flows a datagram | 1.04, 0.94 µs | 1.11, 1.12 µs |

softflowd and pmacct were run on one capture with versions 5, 9 and 10, sampling one packet in 2. Each flow got that rate, and none was dropped or counted as missed.

10,000 routers with four source ids and seven templates each made the peer's private memory grow by 32 MiB, in one run. That includes the buffers in which they were saved.

## Wrong guesses

- A record with only the replies' counts first gave an empty row as well as the real one. The test with damaged datagrams found more rows than bytes.
- A sampled frame without a rate was first taken as unsampled, like a flow. softflowd, sampling one frame in 2, announces no rate, and 114,510 bytes were stored as 56,640. Such rows now have no counts.
- Once a tag needed no space after its colon, the `08:` of a time in a line of CSV passed for a tag, and made the word before it a host. An older test caught that.

## An independent check

The code was read against the RFCs by someone who had not written it, and f03f0682 and the new listener were sent the same traffic: softflowd and pmacct in nine setups, and 33 forms of syslog.

softflowd's two-way records (`-v 10 -b`) now give the capture's 125,253 bytes, where f03f0682 had 114,510. These had become worse:

| case | how it was found | now |
| --- | --- | --- |
| An unsampled program got the rate of another on its machine, or was dropped ([545](bugs/545-rates-and-templates-of-another-program.md)) | Real programs | Both send their rate in the datagram with their templates, so templates without a rate show another program |
| A port read its sets by another program's template, if their length happened to fit | Reading | Each stream knows the port on which its count of messages was first heard, and borrows only within that count |
| A rate that is repeated less often than every three hours lapsed, and its flows were then stored as unsampled | Reading | It lapses after three times its longest gap, if that is over two hours. A rate that always comes with the templates lasts as long as they do |
| A router with an empty table of samplers lost an hour, and another with each new port | Reading | It loses 11 minutes, once |
| The tag of `AUDIT: sshd[3]: text` was taken for a time zone, and not stored | The comparison | Zones of more than three letters are listed |

The wait for an empty table was not done away with. Until the table comes, such a router looks exactly like one that samples and leaves the sampler out of its flows. Eleven minutes is one more than the period that Cisco
is recalled to use by default, which no router was at hand to confirm. A router that samples, names no sampler, and has a longer period is stored as unsampled from then until its table comes.

Two routers behind one NAT, with the same source id and sequence numbers within 64 of each other when the second is first heard, can still be taken for one.
