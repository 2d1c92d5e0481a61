# 3402. Among full voters, the lead was handed to a dead one for ever

**Fixed.** An independent tester of the limits filled a cell, and killed the last voter with room. The catalog then elected a leader every 1.5 s, changes timed out, and the dead voter was never replaced.

**Cause.** A member's silence counts from the start of the term, so for a second a dead voter passed for present. Each new leader was full, handed over to it, and lost the lead.

**Fix.** An heir must have answered in this term.

**Cost.** None.

**Test.** `overload/test_full_voters_hand_the_lead_to_a_dead_one.py`.
