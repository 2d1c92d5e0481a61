# Blind families

## The problem

The diagonal keeps complete records off every disk. But invariant 1 also covers what a peer receives *piece by piece*,
and two kinds of work move raw values: expressions across families, and rebuilding. A peer that holds one family of a
slice, is shown a second today and a third tomorrow, has the record.

## Options

1. **Judge each query by itself.** It fails over two queries, as above.
2. **Remember what each peer was shown.** That is replicated state on every query's path, and it runs out.
3. **Fix, for each slot and slice, one family that is never shown.** No state, and both ends can check it. Chosen.

## Choosing the family

A slot cannot be blind to the family of which it stores that slice. Nor to one whose parity it stores: a lone row's
parity is the row. That second rule is also what makes rebuilding cheap. A parity slot may see its whole family, so it
can simply decode it, and if k holders are among four losses, k parity slots are alive.

Within those rules the choice is a matching of 14 slots to 14 seats shared evenly among the families. It is computed,
and a test pins it, since changing it would show slots what they were denied.

| families | slots that may see a given two, for any slice | survives any four losses |
| --- | --- | --- |
| 3 | 5, 5 or 4 | not the last pair: a peer outside the group stands in |
| 4 | 6 or more | yes |

So default tables get four families.

## Two families

**The first rule was wrong.** It said only that a parity slot is blind to the other family for slice 0, because of lone
rows. But a slot that stores family A's parity and has been shown slice 0 of A can solve every line of *two* rows for
slice 1; if it may see B there, it has a record. Showing it slice 1 of A instead moves the problem to lines of three, and
so on up to the slice of B that it stores. Some slice must be denied it in *both* families. Half of the parity slots give
up slice 0 and half slice 1, which leaves every family of every slice at least five slots. That is why callers ask what a slot
`sees`, and not what it is blind to. `sight.rs` checks every slot, slice and length of line.

## What the spy found

The test in `crates/peer/tests/privacy` failed on its first run, with 4 to 6 complete records among 672 rows. No raw value had gone
astray. `SELECT a % 3, sum(c) ... GROUP BY 1` had left some groups with one row in a slice, and that "sum" went to a
peer that was blind to `c` and had been shown the rest. We had listed aggregates of single rows as a caveat, thinking of
contrived queries; an ordinary one on a small table was enough.

For leads it has since been fixed: see [blind-leads.md](blind-leads.md). For relays it is not. Masks that cancel across the ten slices would hide sums from the peer that leads a slice, but not from
the relay, not minima, and not keys. The limit is stated in docs/privacy.md and has a test of its own. The other tests
sum `c % 1000`, so that any cell found in any message was sent raw. (They first summed `c / 2`, and the spy still found
`c`: it is that sum's zigzag encoding.)

It then caught something worse. When default rollups arrived, rows of a four-column table turned up whole *before any
query*: a `VARCHAR` of unique values looked like a label, so a rollup grouped by it and summed the three other families,
one row to a group. Keeping default rollups within one family, which the default families make the useful one, was not
enough: in two runs of five, the hourly total of a tiny stripe handed a relay the only column that it lacked. So they also
leave out one column of that family. The price is that a table of four columns or fewer gets only counts by default.
