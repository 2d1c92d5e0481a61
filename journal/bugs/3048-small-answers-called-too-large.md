# 3048. Small answers get `too_large`

**Fixed.** An independent tester of queries, and a review of the known bugs, found three forms at b1d9199f.

**`mode`, a `HAVING` or a top 10 over long strings that many groups share.** Peers cut a page by what travels, which has each string once. The root refused it once each group had a copy, before anything was dropped.
Now the root halves a page by hash until its keys take 12 MiB with their copies, and again whenever making its columns passes a limit (`aggregate::finish::page::Pieces`). That covers `string_agg` and quantiles too. `mode` writes each distinct value out once.
To have the peers weigh the copies would have taken more rounds, and they cannot know what the groups' distinct values will take.

**An exact quantile of 2 million intervals, strings or quotients.** Such values have no word, so all distinct ones were gathered at the root, which holds 32 MiB.
Now the root keeps the first 24 MiB as pivots, counts the others into the gaps between those, and has the values pass again if the rank lies in a gap (`aggregate::finish::selection`). Decimals of over 18 digits go the same way, so their limit is gone.

**`count(*)` of a look-up table of 10 million `INT`s.** Its rows were gathered with a count of 8 bytes beside each, and then sorted. Now each page is sorted and rid of its counts, and the pages are merged, so the rows are there twice at most. Their order is the same.

**Cost.** Between a few hundred thousand and a million distinct values, such a quantile takes two passes where it took one. It stays far slower than one of numbers, since each distinct value travels.
A page that is refused has had its values fetched in vain. No message or format changes.

**Tests.** `sizes/test_small_answers_called_too_large.py`, and `every_rank_is_found_however_few_pivots_are_kept`.
