# 571. A sender was not told that its rows had expired already

**Fixed.**

**How it showed.** By reading. A switch whose clock is at 1970 got `200 {"rows": 65}` for every append, and no query ever saw its rows. No counter moved.

**Cause.** Rows behind the horizon are taken on purpose, so that one late record does not fail its batch. Nothing counted them.

**Fix.** The reply counts them as `expired`, a metric adds them up, and `shardcount load` reports them. See [telling-a-retry.md](../telling-a-retry.md#counting-expired-rows).

**Tests.** `producers/test_rows_past_the_retention.py`.
