# 1058. A table of given-up rows had appends that were refused, or one twice

**Fixed.** Reviews of the documents and of the journal found it, with an append that had got `stale_sequence`. A test of two cells also restored 9,000 rows for 7,000 now and then.

**Cause.** A search takes every loose piece, since no disk said which were committed. And a cell told the others which appends it had even if most of its peers were still starting. Another cell then took the retries, and the first later took its stripe whole.

**Fix.** Before a writer answers with a refusal or with the reply to an earlier copy, it has members list its pieces as spent (`append::deliver::disown`).
A cell tells no claims while over four of its peers are starting, and it also claims the stripes that it cannot read yet. Among several cells, a stripe that only a few have sealed is taken piece by piece, as it would be were those silent.
If five members cannot list a refused append, its client gets `no_quorum`, which leaves the outcome open. A retry is not taken while silent peers may have its first attempt in a stripe:
five holders of that attempt, or ten peers of another cell. It used to be taken after two minutes.
Its test then showed a race: a searcher that took over in the middle of a report told other cells claims without the stripe just reported. Such a survey is now made again.
A tester of the operator's tools found that a second `recover` restored an answered retry, if version 3 was not active: a retry has another batch after a recovery, and nothing was disowned.
In that state a writer now asks the catalog before it stores the first append of each producer (`append::commit`).

**Cost.** Such a refusal or retry takes two more syncs on five to nine members, and up to five seconds. It leaves a small file on each until that segment of the log is freed. Disowning begins when the upgrade is activated. Until then, in a cluster that has been recovered, each producer's first append at a peer takes one more commit.
While a cell is off and not being removed, the other cells' unsealed given-up rows count as unreadable.

**Tests.** `test_an_append_that_was_refused_is_not_among_the_given_up_rows`, `test_an_append_that_was_sent_to_two_cells_comes_back_once`, `test_an_answered_retry_of_a_kept_append_is_not_given_up_by_the_next_recovery` and `recovery/test_retries_beside_silent_peers.py`.
