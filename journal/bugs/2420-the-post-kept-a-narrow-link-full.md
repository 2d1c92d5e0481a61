# 2420. The post kept a narrow link full

**Fixed.** `test_slow_postman.py` failed now and then on crowded machines.

**Cause.** Writers left a postman only while its pings were slow, and those are quick once they have left. So over half of the appends went on waiting in its link's queue.

**Fix.** A postman whose link is slow declines all mail for 30 s. [The journal](../narrow-postman.md) has the options, the figures and the cost.

**Tests.** `test_the_post_leaves_a_postman_whose_link_it_fills` in `tests/partitions/test_slow_postman.py`, and those of `append::deliver::lags`.
