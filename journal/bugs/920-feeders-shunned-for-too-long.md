# 920. After most voters had been paused, one dead feeder failed its peers' queries

**Fixed.**

**How it showed.** `simulate 39000013 --alter` broke `available` on a5d66328. In a cluster of two cells, seven voters were paused for 6 s. Four peers died 2.3 s after they woke, when status called all well.
Two of the 26 others answered a query with `no_quorum`, and were well half a second later. No answer was wrong. That breaks promise 23.

**Cause.** It was read from the frames that one of the two sent. During the pause, two of its three feeders had rightly said that they were cut off from the voters, and it shunned them. The third was one of the paused, said nothing, and then died.
Shunned feeders are asked again every 2 s, but that wait grew with the usual round trip, which the seven late pongs had raised to its cap for 4 s. When they were asked at last, both answered within 7 ms. Those answers counted only after the dead one's second had run out, and by then so had the read's time.

Wrong guesses: two peers that took each other for feeders, and a lock on pulling that an unpolled future held. The peer's view had been current all along.

**Fix.** Each feeder's answer counts as it comes, and the wait does not grow while one is shunned (`catalog::routes`).

**Cost.** While a feeder says that it is cut off, each peer of its cell makes three small calls every 2 s, however crowded the cell is. That could be as seldom as every 16 s.

**Tests.** That seed is the same run until the voters wake. The peer now takes its feeders back 8 ms later, where it took 5 s, and reads its snapshot in 19 ms when the same third one dies. The query takes 2 s all the same, probably since its hedges wait longer too.
Later code gives the seed other faults, and no test of its own brings the case about.
