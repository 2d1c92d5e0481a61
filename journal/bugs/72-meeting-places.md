# 72. With at most four peers out, a `GROUP BY` or an expression gets `too_few_peers`

**Partly fixed.**

`GROUP BY a, b, c` on a table of four families failed with three particular peers dead, also in a cell of 18. So did `sum(a * b * c)`.

All the keys were one step, which only the members that are blind to the remaining family may do. A peer outside the group was blind to a family drawn by its id, so it seldom fitted.

Keys are now numbered one family at a time when no such peer is left ([bug 56](56-blind-leads.md)), so a `GROUP BY` survives any four losses, unless one of its expressions is of the kind below.
Outsiders' blind families are dealt round each run of ids. That changes which family an outsider is blind to, once. It is even over the cell, but a group's outsiders are whichever peers it left out.
Dealing by rank among those was rejected: a peer's blind family would change whenever a stripe moved, and it could then piece records together.

**With under five peers to a family, what is left cannot be mended while invariant 1 stands.** An expression is evaluated at a peer that has its columns' values. Every peer is blind to a family of each row, so one that names every family but *f* needs a peer that is blind to just *f*.
To survive any four losses, each of the F families needs five such peers: 15 peers for three families, 20 for four and 40 for eight, if they were dealt perfectly. A group has 14, so some family has only 14 / F, rounded down.
Only computing on secret shares would avoid that. An expression that leaves out k families has about k times as many places. docs/sql.md gives the thresholds.

Choosing a peer's blind family only when it is first needed would not help: ask for each family's expression five times, each time with the peers out that did it before.

**That does not excuse every failure.** With P peers in a cell the best dealing survives P / F losses, rounded down, less one, and ours can do worse, since outsiders' families follow their ids and not what their group lacks.
Twenty peers and eight families could survive one loss, and do not. It would take dealing by rank among the outsiders of each stripe's *first* group, which the catalog does not keep, and tasks cut by that group.
Every outsider would also be shown once more a family that it was denied. That was not done.

Two dealings that need nothing from the catalog were tried in a model of the seats, with 2,000 random groups for each row. It gives the share of groups that survive as many losses as any dealing could.

| peers, families | losses | now | by id, among the families that a slice lacks | by rank among the present outsiders |
| --- | --- | --- | --- | --- |
| 16, 3 | 4 | 0% | 100% | 100% |
| 20, 8 | 1 | 0% | 99% | 100% |
| 28, 4 | 4 | 85% | 0% | 100% |
| 56, 8 | 4 | 58% | 0% | 100% |

The first mends small cells and breaks larger ones, and a cell grows. Under the second, one replaced member changes the blind family of a third of the other outsiders in a cell of 20, which breaks invariant 1. It was not built.
The first was built, in `rebuild::sight`, and undone. `test_one_frozen_peer_of_twenty_fails_no_query` passed with it. But on 28 peers with four families and four dead, `sum(c1 * c2 * c3)` got `too_few_peers`, and without the change it is answered.
To refuse more families than a fifth of the cell would leave 14 peers only two, and help no table that exists. To let any peer see all families, as for an expression that names them all, would weaken invariant 1 just when peers are out.

`test_four_losses_and_wide_keys.py`, `test_keys_and_measures_need_no_peer_that_may_see_them_all` and `outsiders_are_blind_to_the_families_evenly` show what is fixed.
`test_a_product_of_columns_is_answered` on 14 peers, and `test_one_frozen_peer_of_twenty_fails_no_query`, show what is not, and are expected to fail.

**Attacked.** None of the random queries of [bug 56](56-blind-leads.md) got `too_few_peers`. They had up to five keys, and mostly short expressions.

**What is left.** One expression over all of a table's families but one, such as `sum(a * b * c)`, gets `too_few_peers` with at most 4 peers out, since only a few peers may see all its columns. On 14 peers that can take four peers out with three families, three with four, and one with eight. Frozen ones are waited for, about 2 s. **Meanwhile.** Put columns that you combine into one family.
