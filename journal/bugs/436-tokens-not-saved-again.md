# 436. A failed write of the list of tokens is not tried again

**Fixed.**

**How it showed.** Found by reading, while fixing [400](400-retention-after-recover.md). A token was revoked while one write failed on a peer's disk. That peer was later restarted while the catalog was down, and gave its metrics to the revoked token.
Nothing else can be read or appended without a view.

**Cause.** The peer took the list for saved though the write had failed, and wrote it again only at the next change of a token.

**Fix.** It tries again every 2 s (`catalog/src/tokens.rs`).

**Cost.** A warning every 2 s for as long as the write fails.

**Tests.** `test_tokens_on_disk.py`.
