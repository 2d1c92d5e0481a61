# 82. `network_bytes` leaves out up to a half, and `rows_by_route` counts hedged rows twice

**Partly fixed.**

`rows_by_route` gave 2,600,000 rows for a table of 2,000,000. When a later round went to another lead, that one read the rows again and could not know that they had been counted.
The root now counts a cell's rows only in the first round of each job. So a route that only a later round took is not listed. `test_rows_are_counted_once_if_a_later_round_reads_them_again` shows it.

`network_bytes` is still too low when peers freeze during a query: as little as half of what the peers' own counters say. Each peer counts the calls that it makes, and a frozen one cannot report.
Nothing was tried. Counting at both ends needs every request to name its query, and would still miss what frozen peers sent each other, and what they send when they wake.
`test_network_bytes_has_the_work_of_peers_that_freeze_meanwhile` shows it, and is expected to fail.

**Attacked.** `rows_by_route` was exact in all of 1,307 queries during which peers died and froze. Nothing was tried for `network_bytes`.
