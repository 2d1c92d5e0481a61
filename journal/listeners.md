# Listeners, and what operators watch

**The problem.** Switches speak syslog and IPFIX, which have no acknowledgement, no token and no retry. A listener must take them without
putting a complete record on a disk, and say honestly what it lost.

The limits on exporters, the count of losses in the network and restarts have changed since: see [the flows of real routers](flows-of-real-routers.md)
and [what a listener keeps](listeners-across-restarts.md).

## Where a listener runs

| option | |
| --- | --- |
| A separate process that appends over HTTP | A parser's crash spares the peer. But it is a second program on each switch, with a token, TLS and a metrics port of its own |
| In the peer, on its I/O thread | A flood would hold up pings, and a busy peer would let the socket overflow |
| **In the peer, on a thread of its own** | Chosen. Only batches reach the I/O thread, and a peer without listeners has no such thread |

A spool on disk would ride out restarts, but it would hold complete records. So the queue is 4 MiB of memory.

## Once, without a file or a clock

An append that gets `no_quorum` may have been committed, so it must go again under a producer and a sequence. A new name for each start would use
up the catalog's room. A sequence from the clock fails on a switch that boots in 1970. So a listener sends an empty append with sequence 0, whose refusal names
the latest. The one after that may still be on its way from before the restart, and would make a new batch look like a retry. So it commits a second empty
append two above the latest, and goes on from there.

## The parsers

`syslog_loose`, `netflow_parser`, `sflow-parser` and `etherparse` read the formats. Reading them showed what had to be bounded from outside:

- `netflow_parser`'s defaults allow thousands of sources, templates and fields. We keep 256 exporters of 32 templates of 128 fields. Since [bug 261](bugs/261-empty-values-in-ipfix.md) it only names the fields.
- `sflow-parser` recurses over nested records and copies each level, so a datagram of 64 KiB could take about 250 MB. Datagrams end at 9,216 bytes, which
  is 5 MB. It also reserves up to 100 MB of zeros on the word of a length, for an instant and without touching them.

Each parser gets 20,000 damaged inputs in every test run, and a running peer 3,000 damaged datagrams of softflowd's and of pmacct's.

Drops in the kernel are read from `/proc/self/net/udp` at each scrape. `SO_RXQ_OVFL` tells of them only with the next datagram that gets through. A test
freezes the peer, floods it, and finds every datagram stored or counted. Losses in the network could be guessed from NetFlow's sequence numbers; that is not done.

## What it costs

Once, among 18 peers on one very busy machine: an idle peer had 5.5 to 6.2 MiB of private memory, and 6.0 with four listeners. One TCP sender's 500,000 short
messages were stored at 215,000 a second.

## Smaller decisions

- **Tables are created by an administrator,** not by the listener: 9,000 peers would race to, and would undo a `DROP TABLE`.
- **Sampled counts are stored multiplied,** so that `sum(bytes)` means the same for every exporter, and a rollup can keep it.
- **Cluster-wide metrics have a path of their own,** because they call every peer. In `/metrics`, 9,000 scrapes would make 81 million calls.
- **A peer lists only its own queries,** for the same reason, and the command asks each peer that it knows. An id names its root, so a kill takes one call.

## Wrong guesses

- `/metrics` said that it was Prometheus's text format and was OpenMetrics, which names a counter differently in its `HELP` line.
- We expected rsyslog to deliver 3,000 lines once to a peer that came up late. It sent 3,001.
- With 5 of 14 peers dead we expected the alert for a fragile catalog. The other 9 had all become voters.
