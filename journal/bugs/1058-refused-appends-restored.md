# 1058. A table of given-up rows had appends that were refused, or one twice

**Partly fixed.** Reviews of the documents and of the journal found it, with an append that had got `stale_sequence`. A test of two cells also restored 9,000 rows for 7,000 now and then.

**Cause.** A search takes every loose piece, since no disk said which were committed. And a cell told the others which appends it had even if most of its peers were still starting. Another cell then took the retries, and the first later took its stripe whole.

**Fix.** Before a writer answers with a refusal or with the reply to an earlier copy, it has members list its pieces as spent (`append::deliver::disown`).
A cell tells no claims while over four of its peers are starting, and it also claims the stripes that it cannot read yet. Among several cells, a stripe that only a few have sealed is taken piece by piece, as it would be were those silent.

**Cost.** Such a refusal or retry takes two more syncs on five members, and up to a second. It leaves a small file on each until that segment of the log is freed. Disowning begins when the upgrade is activated.

**What is left.** A table of given-up rows may have an append that was refused while no member could write to its disk. It may have one twice if a retry got no answer, and five members of the other attempt are off. **Meanwhile.** Start all peers before `recover`.

**Tests.** `test_an_append_that_was_refused_is_not_among_the_given_up_rows`, whose second case shows what is left, and `test_an_append_that_was_sent_to_two_cells_comes_back_once`.
