# 3076. The manual contradicted itself or the product

**Fixed.** An independent review of the documents found 14 places at b1d9199f. Those about lost data were bugs of their own (1020, 3007, 1805), and the given-up rows' page was rewritten with them.

| place | now |
| --- | --- |
| "Nothing grows", against plain drops that wait for a purge | The promise names them |
| "Old snapshots stay", against their end after 256 moves of the horizon | Both pages give that end |
| How far the alarm reaches | Both pages rest it on a note that is on a disk |
| "Every loss in a listener is counted", against a flow whose last record is lost | It counts the records that it drops, and the page says what a missing last record costs |
| How long a stolen peer may revoke tokens after `recover` | It is part of [3061](3061-revoked-tokens-come-back.md) |
| Rows 141, 155, 193, 212, 225, 226 and 230 of the list of promises | They say what the manual says |

That versions 3 and 4 take a quoted body between tabs by different requests is true, and CHANGELOG.md says so. These edits make the pages agree. They do not widen what the product does: [3077](3077-narrowed-promises.md) has the promises that are narrower than they were.

**Tests.** It is a fault of the documents.
