# 3289. A crash soon after a start lost flows that were 3.5 s old

**Fixed.** An independent tester of the clients found it. The promise is two seconds.

**Cause.** A NetFlow listener that started while cut off left its datagrams in the kernel for 2 s, to wait for the key of its saved totals. The 1.5 s until a record is spooled began only then.

**Fix.** It waits 1.5 s, and the first records count as having come with the first datagram. Opening the port later was rejected, since what is sent meanwhile would be lost uncounted.

**Cost.** After a slow start, a flow that ends gets its earlier wraps in a row of their own a little more often.

**Test.** `records_that_waited_in_the_kernel_are_as_old_as_that_and_do_not_linger`. The tester's script, which kills a real peer after 3 s, depends on the machine's speed, and is not in the suite.
