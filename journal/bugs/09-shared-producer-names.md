# 09. One token could use another's producer, or a listener's

**Fixed.**

A second token committed a producer's next sequence. The owner's own rows then got that reply, with status 200, and were not stored. With the greatest
sequence it shut the owner out for good, and a listener counted as stored what it dropped. The catalog gave a recorded reply to any author.

A producer now belongs to the author of its latest commit, and other tokens get `forbidden`. Once that token is revoked, another may go on from its
sequence. The record has a digest of the rows, so the successor's retry gets the first reply, and other rows under that sequence get `stale_sequence`.
A refusal for the name, or for want of room, is remembered, so that a late second delivery cannot succeed. Listeners' names are refused to all clients.

Separate sequences for each token would refuse nobody. But a sender that replays its spool under a new token would then store it twice, without a word.

A listener that restarted twice could take a new batch for a retry, since two runs chose the same first sequence. Each run now commits an empty append first.
That race was found by reading. Its test, in `collector/src/deliver.rs`, plays the catalog.

**Cost.** While a token is replaced, its senders are refused until the old one is revoked. A load cannot be resumed under a second valid token. A producer's
rows are hashed once. A commit and a producer's record are 8 bytes longer, which changes the messages and the catalog's files.

**Tests.** `test_shared_producer_names.py`, the first two of `test_lesser_and_revoked.py`, `a_producer_passes_to_another_token_only_once_its_own_is_revoked`
in the catalog, and the scenario `shared-names`.

**Attacked.** The same 1,003 rows with NULLs were retried under a new token in 17 forms of CSV, Arrow and Parquet (sliced, in small batches, as views and dictionaries, in another order of
columns). Each got the first reply, and nine near misses got `stale_sequence`. The digest is of rows that the peer has built itself, so a body's buffers cannot matter. The same
rows in another order are other rows.
Two tokens also raced for each of 200 new names, at different peers. One won each time, the other got `forbidden`, and just the winners' rows were stored.
