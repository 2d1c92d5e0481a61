# 147. A relay from outside the group can be given a step of a task that is done apart

**Fixed.**

**How it showed.** It was found by reading. The relay of a task that is done apart ([bug 56](56-blind-leads.md)) must not be told its groups' rows,
unless it is the last peer left for a step. But it could be given a step over several families while other peers could have done it.

**Cause.** The relay put itself among the members to do without. That is a set of slots, and a relay from outside the group has none. So it kept its turn among the outsiders that stand in for such a step.

**Fix.** The arranging member puts the relay behind every other candidate that is not silent, whether it is a member or not.

**Cost.** Such a step may now wait for a slow peer where the relay would have been quicker.

**Tests.** `a_last_resort_comes_after_every_peer_that_may_answer` checks the order. `a_relay_from_outside_the_group_leaves_a_step_to_another_outsider`, in `crates/peer/tests/privacy`, brings the case about on 22 peers:
every lead is dead, and so is every member that may see a filter's six families. Without the fix the relay is given that filter every time.
