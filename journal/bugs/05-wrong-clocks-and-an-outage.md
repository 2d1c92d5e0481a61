# 05. Two wrong clocks and a rolling outage expire a whole table

**Fixed.**

**How it showed.** Two of a cell's 14 clocks were a year ahead. Eleven other peers were stopped, a few at a time. The horizon jumped a year, and every row of the table was deleted.

**Cause.** The detector took the time that most of the *live* machines had reached. As peers were marked down, two wrong clocks became most of them.

**Fix.** `peer::detector::expiry::agreed_time` counts every machine of the cell. One that is silent has reached no time.

**Cost.** A cell expires nothing while half of its machines are away, until they return or are removed. The simulation had demanded expiry with 8 of 18 machines gone and two clocks behind,
which only a minority could have decided. Its operator now removes just as many of the dead as it takes for the rest to be a majority. In most runs that is none.

**Tests.** `machines_that_are_down_still_outvote_wrong_clocks` in `expiry.rs`, and the scenario `clocks-alone` of `tools/promises`.

**Attacked.** Run on 20 peers, of which ten were 40 days ahead while the other ten were stopped a few at a time and started again, three times with other peers. No row expired. With eleven
wrong clocks all did, which shows that the clocks were heard. The unit test fails when peers that are down are left out again.
