# 1077. One statement froze its root, and the shell took it to more peers

**Fixed.** An independent tester of overload asked for 99 percentiles of 400,000 groups. A ping took 13 s. A million long numerics took 980 MiB.

**Cause.** A page's columns and an answer's types were made on the I/O thread, where no checkpoint fails. The client counted only broken connections against a statement.

**Fix.** `aggregate::finish::page` is the only caller of the recipes. It makes large pages' columns on the compute pool, with a checkpoint for each. Aggregates that need more rounds still run between those on the I/O thread, but give way and ask for room after every two columns. `Output::new` converts on the pool, in pieces. The client gives up when two peers have answered a ping and then fallen silent under one statement.

**Cost.** A hop to the pool for large pages and answers, and a ping before each copy of a query. Neither was timed. Pages are not sized by their columns, so very wide ones are refused for memory.

**Tests.** `test_percentiles_freeze_the_cluster.py`, `test_answers_made_on_the_io_thread.py`. The client's giving up has no test of its own.
