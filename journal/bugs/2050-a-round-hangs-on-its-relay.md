# 2050. A round waited 7 s for a relay with five dead links

**Fixed.**

A feeder lost its links to five members of one group. 15 of 120 queries then took over 2 s, and the longest 6.9 s. With four links cut, or all, the longest took 0.14 s.

The relay could not reach ten members, and waited until its connections to the five had timed out. It answered the root's pings meanwhile, so the root asked nobody else.

A root now puts a late relay on trial, and gives the round to a rival whose census is far quicker ([second-relay.md](../second-relay.md)). The longest of those queries takes 0.25 s.

`test_half_cut_relay_waits.py` shows it, for a feeder and for a root that is its own relay.
