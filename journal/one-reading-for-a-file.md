# One reading for a file

`01/02/2027` and `12.000` have two readings, and only other values can choose. [Bug 1001](bugs/1001-resumed-load-counts-rows-set-aside.md) came from choosing four times, from four sets of rows.

`load` now surveys each chunk, adds what the file's earlier chunks have shown, and puts the result in the chunk. Its halves and its new rows inherit that. A resumed load reads the file from its start, so it finds the same reading, and the note needs no new field.
Evidence only grows. Once a file has shown both ways, its further unclear values are bad rows. If growth makes a stored row unclear, the digest differs and the resumption is refused.

A peer sees one append. So the loader rewrites each unclear value in a form with one reading, after it has taken the digest and set the bad rows aside. That works with peers of version 2. It has since been replaced by [sending Arrow](rules-for-csv.md#what-load-sends).

Considered and not built:

- **A parameter that tells the peer.** Older peers refuse unknown parameters.
- **Sending Arrow.** A chunk of short numbers can outgrow the largest body.
- **The first evidence wins.** Growth could then change nothing, but one stray date would turn all the unclear ones.
- **A survey of the whole file first.** A pipe has no end to wait for. So a file whose first append shows no way is still refused.
