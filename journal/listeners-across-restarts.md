# What a listener keeps across a restart

Running totals are no longer subtracted or saved: see [flows-counted-once.md](flows-counted-once.md).

**The problem.** A restart lost the queue, stored sampled flows as unsampled, and counted running totals a second time ([542](bugs/542-listeners-and-restarts.md), [269](bugs/269-totals-and-rates-of-flows.md)).
Every change of a peer's settings takes a restart. No disk may hold a complete record, and a listener must go on if its disk fails.

The options below were weighed by reasoning, and only the chosen ones were built.

## Totals belong to appends

Totals used to be subtracted when a datagram was parsed. Saved from there, they would include reports that were still in the queue, or were dropped from it. They are now subtracted just before a batch is appended, so
the table of totals always belongs to one sequence. A report that is lost to a full queue is then also made up for by the next one.

| when to save | |
| --- | --- |
| Only on SIGTERM | Every crash costs one report of each running flow |
| The whole table after each append | Several megabytes a second on a switch's flash |
| The whole table now and then | Useless on a busy listener, whose next append outdates it within a second |
| **Each append's changes, with its sequence** | Chosen. About 30 bytes a report. The file is written anew when it has doubled |

The changes are not synced. A file that does not end with the catalog's sequence is not used, which covers old, torn and damaged files alike.

A restarted listener used to skip the sequence that might still be on its way. That append could then land just after the listener had compared its file with the catalog. The listener now commits an
empty append under that very sequence, and the reply says which of the two won.

## A flow that is not remembered

Nothing in a report says whether it is the first. But the listener knows up to when it has forgotten reports, and a report gives its flow's age by the exporter's own clock. A flow that began later counts in full. Any other report is a
baseline. A listener that has never appended has forgotten nothing, so its first reports count in full. The baseline's row is stored with NULL counts, since its addresses and time are right.

## Keeping the totals private

| | |
| --- | --- |
| Save a hash of each flow's key | The same disk has one family of the row. The rest is mostly one IPv4 address and one port, which can be tried out |
| Key the hash, or encrypt, with the peer's own private key | That key is on the same switch |
| Save only a few bits of one address | It still confirms a guess among likely addresses, and flows would be confused |
| Keep the key in the catalog | A voter with a listener would have both |
| **Encrypt under a key that other peers give back** | Chosen. One request, and the keepers store nothing: see `peer/src/escrow.rs` |

The key is needed only for the first append, which needs the cluster anyway. If no keeper answers within ten seconds, the next reports are baselines.

## Templates and rates

They are saved whole, soon after each change, and at most at 32 KiB a second on average. What was saved can be out of date, as when a router and its listener lose power together and the router numbers its templates anew.
So nothing saved is trusted if the exporter's sequence has gone back or two hours have passed, and a saved template reads only sets that it fits exactly. A rate that is changed while the listener is away is
wrong until the next announcement, just as if that announcement had been lost in the network.

## Stopping

A spool would put complete records on a disk, so the queue is committed instead. That alone would not save rsyslog's messages, since TCP acknowledges bytes that the peer has not read. The listener closes only its own half of each
connection, and reads on until the sender closes too. In the test rsyslog then loses no line.

`dev`, `host` and `join` used to kill their peers. They now stop those with listeners first, since the last append needs the others.

## Retries with other rows

A retry can have other rows than the first attempt, if the table got a column or a horizon in between. The catalog may then answer `stale_sequence` with this very sequence. The listener used to take any such answer for
another process, and send the batch again under a new sequence. It now does that only if none of its own attempts went unanswered.

## An independent check

Someone who had not written the code sent 275 reports of 20 running flows, and as many numbered deltas, through eight kills and four SIGTERMs at random moments. Each stored row of the flow that was checked had exactly the increase since
the row before it, there was no baseline, and no delta was stored twice. Records also waited for a dropped table, and were stored once after `UNDROP`. One fault showed: after a table was made anew, the saved totals still named
the old table, so the next restart cost a baseline for each flow. They now name the table of the last append.

The other faults were in telling flows apart ([544](bugs/544-totals-of-flows-that-look-alike.md)). A record does not say which of its fields are keys. These options were weighed by reasoning:

| | |
| --- | --- |
| A longer list of keys | Any field can be a key, a vendor's too |
| Every field but the counters and times is a key | A flow whose next hop changes is counted again from its start |
| Learn each template's keys from its flows | Two flows can prove that a field is a key, but nothing proves that it is none |
| **Remember each variant, and make a baseline of a report that has two readings** | Chosen. The usual flow still takes one place of the same size, since three bytes of the hash fit in a report's padding |

Three things spare most baselines. A flow's number settles the question. Flows that start together are reported together, so a second variant in the same second is a second flow. For the same reason, a flow that was reported
alone at its active timeout has no second flow beside it.

These are known to be left, by reasoning:

- An exporter that makes the TCP flags a key, and sends only totals, can have two flows that start together taken for one. Flags that add up within one flow look the same.
- An exporter that is moved to another listener and back has the bytes in between counted by both, for the flows that ran throughout.
- A datagram of deltas that the network delivers twice is stored twice if its exporter numbers nothing ([681](bugs/681-datagram-delivered-twice.md)).

Of the older tests that the rewrite changed, one had become less strict: nothing checked any more that a port of version 9 is refused another port's template. `a_port_borrows_no_template_from_one_that_counts_its_own_messages` does now.
