# What a real cell's slowest queries wait for

## The question

[The last runs](a-cell-again.md) were read as "rebuilding sets the p99". Listed by time, their reports say something else too.
With no fault at all, a week of `top_networks` took 1,031 to 1,483 ms six times of seven. Within two seconds of another it took 499 to 894, even with 6% of its rows rebuilt.
So over half of its wait is neither its rows nor its stragglers. Loopback shows no such thing.

Is it TCP (these machines use BBR, and 60,000-byte packets in a tunnel), fresh pages, or one slow machine? Only machines with a core and a link each can say.
42 of them, at the cell's density, ran it with every long step logged, and each machine's counters sampled.

The second question was whether the changes below pay, and what is slowest then. A peer is in four groups only from 112 peers on, so that took 112 machines.
