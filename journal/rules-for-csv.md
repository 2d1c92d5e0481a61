# Fixed rules for CSV

## The problem

Three rounds of testers each found a narrower case of bugs [1049](bugs/1049-lines-that-are-no-rows.md) and [1542](bugs/1542-second-header-with-other-columns.md), and each case got a predicate.
`load` had seven for second headers, and a peer weighed a byte order mark, a title, semicolons and CRLF to judge an empty row. Then [tab-separated text](bugs/1824-quotes-between-tabs.md) and [partitioned files](bugs/1825-partitioned-files.md) were found to lose rows and columns.

## Empty rows over HTTP

| option | |
| --- | --- |
| Store every one | It is the letter of the interface, and stores a spreadsheet's unused lines as rows |
| Store it in plain RFC 4180, and refuse it in every other form | It was built first. Of 74 variants of a file, the one with empty rows was then still stored wrongly: a spreadsheet's plain export is just the unclear case |
| **Refuse every empty row of two fields or more that fits** | Chosen. No sender is guessed. It breaks programs that send a row of only NULLs as CSV, which get the line and what to send |

A table with a `NOT NULL` column cannot hold such a row, so there it is skipped. With one column a blank line stays a NULL, since programs have no other way to write one.

## Second headers

A misfit can be set aside only if it cannot be a header, since the rows below a header would be misread. So a misfit of nothing but words ends the load, whatever the words are.
Two narrowings cost nothing in safety. A line of another width is set aside, since the rows under such a header are too. So is a last line without an end, since nothing is below it.

Two rules remain beside that one. A line of words that fits is a header if most are columns' names. Without this rule, `site,src,via` under `site,src,dst` would have become a row again.
And a bad line with a name among its pieces ends the load, since `cat` joins a header to a line that has numbers.

A tester found that neither rule saw a joined header of unknown names, as in `a,1,2place,sent,lost`. So the first rule now looks at a line's last fields.
That also stops at `2,failed, retry` under `n,msg`, a common bad row. No rule tells the two apart, but the user can: `--one-header` sets all such lines aside.

The sums that find lines of totals stay as they were. They only refuse, with the line, and without them `All sites,7035` would double a sum.

## Quoting between tabs and bars

| option | |
| --- | --- |
| By the file's extension or content type | Spreadsheets, `COPY` and logs all use `.tsv` |
| By the file's first evidence | A guess again, and a peer sees only one append |
| Unquote what is well formed, and take the rest as it is | `"up"` in a log, or from `COPY`, would silently lose its quotes |
| **Store what all writers agree on, and ask for the rest** | Chosen. Text with no leading quote and no possible escape needs nothing, and neither does any number or date |

One disagreement is not refused: an empty field is NULL, though `COPY` means the empty string by it. Refusing it would refuse most files between tabs.
It is [refused only beside `\N`](bugs/1828-empty-strings-of-copy.md), and otherwise gets a note.

## What `load` sends

`load` rewrote its text in four ways so that a peer would read it as the loader had: it spelt out unclear numbers, deleted empty rows, moved seeming totals to the top, and changed the header's line end.
It now sends the text only if that is plain, and otherwise the rows that it has read, as Arrow. That also carries a quoting and a partition's values to peers of any version.
Arrow had been [rejected](one-reading-for-a-file.md) because short numbers outgrow the largest body. Rows of over 16 MiB are therefore compressed, and columns of only NULLs are left out. With those columns, 3 of 40 between semicolons took a peer to 130 MiB, where commas took it to 97. Digests are still of the file's text, so earlier loads can be resumed. They [include the quoting](bugs/1827-resumed-with-another-quoting.md) where that decides a value.
