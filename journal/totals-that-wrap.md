# Totals that wrap

**The problem.** A total of four bytes wraps at 4 GiB, and [only the last record counts](flows-counted-once.md). So a flow of 9 GB counted as 410 MB ([1709](bugs/1709-a-total-of-four-bytes-wraps.md)).

**The decision.** A listener keeps the set of each running flow's narrow reports. The last record counts the least total that agrees with them (`collector::wraps`).
The old memory subtracted, so a report that it lacked was counted twice. This one gives a lower bound, so a report that it lacks can only hide a wrap. The tests of the old memory's seven bugs pass unchanged.

These were weighed by reasoning. Only the chosen ones were built.

| question | rejected | chosen |
| --- | --- | --- |
| Which reports to keep | Only those of over 65,000 packets. But a report of 60,000 jumbo packets can be the one that shows the next wrap | Every running narrow total, in 8 MiB. The smallest make way, since a final total is least likely to fall below them |
| The last record overtakes a report | Hold it for a while, which is a guess at the network | A further row adds the wraps (see below). At first the late report's own row did, which a second listener could repeat |
| A field such as the next hop differs between reports | One flow, which can count too much. Two flows, which can silently count too little | NULL, but only if the two readings differ |
| The records have neither a start nor a number | Link them by their addresses | NULL, if that would add a wrap |
| Under 20 bytes a packet | Add the fewest wraps that make it fit. That is only a bound | NULL. A firewall's counts are exempt, since they leave the headers out |
| A firewall's updates | Ignore them, though an ASA's teardown has four bytes | Add them up. The sum proves a wrap only once it passes 4 GiB itself, so an exporter with totals in its updates gains no 4 GiB on a small connection |
| The file | A snapshot, like the templates'. At their rate of writing, 1 MB would be 30 seconds old | A log of changes, encrypted under `peer::escrow`. Reports are a set, so the file need not agree with any commit |
| Reports were forgotten, or the file cannot be opened | NULL for flows that began earlier, as it was at first | Count what is proven, and add the rest from the table |

**What it gains.** The flow of 9 GB counts 9 GB. With under 4 GiB between reports, random flows are exact in any order and with copies, and across restarts. With any loss among three listeners, none counts too much.

**What it costs.** Exporters of deltas or of eight bytes pay nothing, and get no file. Each narrow total costs two hashes and a look-up, and each running report about 60 bytes of the file.
[What no report shows](bugs/1930-a-wrap-that-no-report-shows.md) stays a limit.

## Reports that the listener lacks

**The problem.** These were first taken for lost datagrams, and so for part of the limit. That was wrong, since the table has them ([1932](bugs/1932-wraps-that-only-the-table-showed.md)).

**What failed.** A listener asked its table before it stored a doubtful last record, and left the counts out if the rows showed more. It waited 2 seconds for other listeners, looked two hours back, and asked only after a gap in the sequence numbers.
Each of these guesses left a case, and rows did not say which flow they were of ([1931](bugs/1931-reports-that-a-listener-does-not-find.md)). No question that is asked once can be exact, since a report can always come later.

**The decision.** Each row with a narrow total has a *note* of its flow and its report (`wraps::note`). The last record's row counts what its listener can prove. Whatever else the notes show is appended later, as a row of its own (`wraps::audit`).

Only the chosen options were built.

| question | rejected | chosen |
| --- | --- | --- |
| Whether a listener's own evidence can do | NULL for any flow whose reports have a hole. But between any two reports of over 65,000 packets there may have been another, so that is every large flow | The reports must meet |
| Where they meet | A second table, which needs a second append that a crash can part from the first, and its own retention, drop and deletion. An owner for each flow, which needs its own durability | Three columns of the same row |
| Which reports get a note | Only large ones. But a report of 5,000 bytes proves the wrap of a last total of 300, and a small last record ends a flow whose reports would otherwise pass for the next one's | All narrow ones. A small flow's last record had a short note at first, which [left a case](bugs/2282-packets-that-wrap-to-a-few.md) |
| The flow's identity | A digest of all of it. Beside the totals, a disk would have a complete record for the price of guessing two addresses | A key and a note without the addresses, and the row's own address columns |
| Finding flows that need work | Fetch every large flow's rows, which gathers them all on one peer | Each report has a random check, and the last record has the negated sum of those that its listener took into account. Only flows whose checks do not cancel are fetched |
| Who looks | The listener after each commit. That is a query for each batch of each listener, and one that dies for good leaves its last flows | The catalog's leader, at the hours whose count of notes has changed. Its progress is only a cache |
| Exactly once | An id for each wrap, which the catalog would have to keep for ever | One producer for each table. Reading its sequence before the notes makes the append a compare-and-swap, so a deposed leader or a listener may do it too |
| The notes show that a counted total cannot be told | Leave the lower bound | A row with the negated counts, so that sums are those of a single listener's NULL |

**A wrong guess.** A running report's note has the wraps that its listener knows, so that it outlasts the earlier rows. That seemed free. But two copies of a report then differ, and the step from the lesser one to the next report looked absurd, so the flow lost its count. A random test found it.
The search also showed that folding had always lost the wraps of reports without packets that were under a second apart.

**What it gains.** After a fail-over, a crash or any delay, the flow of 9 GB counts 9 GB, where it had NULL or 410 MB. No batch waits for other listeners. The rules for forgotten reports are gone too, and so is the watch on sequence numbers.

**What it costs.** These are single runs on 14 peers and 4 shared cores, with 50,000 narrow records of which a fifth were running.

| | before | after |
| --- | --- | --- |
| disk for each such row, on all 14 peers, not yet sealed | 40 bytes | 129 bytes |
| CPU of all peers, to take the records and sweep them | 4.1 s | 5.4 s |
| CPU of the idle cluster afterwards | 0.09 cores | 0.09 cores |
| from sending a split flow's last record to its correction | | 2.2 to 3.3 s |
| counting the notes by the hour, alone and beside 3 million other rows | | 25 and 45 ms of CPU |

A table that has only deltas or eight bytes gets no column and no query. In a table that has both kinds, the count reads one mostly NULL column of all rows, whenever the catalog has changed. It runs in the background, so analysts' queries go first.
The leader rests nine times as long as it has worked, but for 30 seconds at most unless the work took longer. So on a very large table corrections come later, and the sweep may run half of the time.
A query for the rows since a snapshot would end that cost, and a new leader's look at all hours. Neither has been measured on more than one cell.

The table's figures are from before small last records had whole notes.

**Addresses that the table leaves out.** The note then has a hash of both, and whoever can query it beside one address can find the other by trying all. These were weighed by reasoning, and the hash stays.

| option | why not |
| --- | --- |
| No hash | Two tunnels with the same start would pass for one flow, and count too much |
| A hash of a few bits | The same, but seldom |
| A hash under a secret of the cluster | It stops an analyst, but not a disk, and the secret could never change |
| No notes in such a table | Every flow of over 65,000 packets loses its counts. An operator can choose this, by a `wrap_note` of another type |
