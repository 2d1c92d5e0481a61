# A real cell again

## The question

On one machine the leader's calls, a query's hops, the bytes of a far top-k and the cost of a row have all fallen. Loopback hides what packets, bytes and uneven machines cost, and those set the cell's p99 of 4.5 s.
So only 140 machines with a core each can say what the p99 is now, beside f03f0682 on the same machines, and what limits it next. One thing is a trade that loopback cannot judge: [screening](screening.md) saves bytes and costs CPU.
