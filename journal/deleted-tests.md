# The tests that version 4 deleted, read again

A test may be replaced only by one as strict. So a second reader went through every test file that was deleted after 80fad5c5, case by case, and looked for today's check of whatever is still promised.
No case showed a wrong answer. Those that had no check got one.

## Running totals

Five files went when totals came to [count at their flow's end](flows-counted-once.md). Most of their cases allowed any sum up to the true one, and ten tests were expected to fail in some case. Their successors demand each flow's exact sums.
Baselines, trials and the increments of a running flow are no longer promised. Unless a file is named, a test is in `tests/listeners/test_totals_count_once.py`.

| deleted file | what it checked | today |
| --- | --- | --- |
| `test_flows_that_look_alike.py` | Flows that differ only in a next hop, flags, a number or a vendor's field | `test_flows_that_look_alike_and_a_flow_that_changes`, and `test_vendors_own_fields.py` |
| | Two flows of one packet that are alike | **Added:** `test_flows_of_one_packet_behind_a_balancer` |
| | A report that is delivered twice | `test_a_last_report_that_the_network_delivers_twice`, but see below |
| `test_totals_after_another_listener_is_added.py` | What a listener has saved outlasts a new one in front of it | `test_another_listener_is_added.py` for templates and rates. **Added** for the reports of totals that wrap, in `test_totals_that_wrap.py` |
| `test_totals_at_two_listeners.py` | Balancers, fail-overs, numbers that begin anew, swapped datagrams, templates first | `test_any_share_in_any_order_from_any_port`, and the two tests after it |
| | Options without their template; 17 million records while the exporter is away; flows of one packet | **Added:** `test_whatever_comes_between_its_reports`, and that of one packet |
| `test_totals_counted_again.py` | Uptimes that jitter; a total that wraps; flags | `test_version_9_with_uptimes_that_jitter`, `test_totals_that_wrap.py`, and the first row |
| `test_totals_overtaken_or_shared.py` | A last report that overtakes; small shares; several ports; restarts | `test_any_share_in_any_order_from_any_port`, `test_a_listener_restarts` |
| | Templates between the reports, also overtaken or at the other listener; a lost report | **Added:** `test_whatever_comes_between_its_reports` |

**One case is weaker than it was.** The old test's exporter numbered all its messages 0, and a copy of its last report added nothing, since the listener remembered the flow's total. Now that copy counts again.
It has the bytes of a second, equal flow, and such an exporter's deltas were always stored twice. [The manual](../docs/listeners.md#what-is-dropped) says so, and `test_duplicated_datagrams.py` checks it. An exporter that numbers its messages is not affected.

## Time zones

`test_zone_and_constants.py` and `test_zone_at_login_again.py` allowed a refusal wherever a login's zone mattered. `tests/times/test_zone_given_at_login.py` now demands PostgreSQL's answer, and `test_setting_the_time_zone.py` has `RESET`, `LOCAL` and unknown zones.
**Added** to the first: London's and Kolkata's zones, an instant in summer, parts of an instant's text, and the time since midnight.

## Features that were taken back

These files were written and deleted between the two releases.

- `tests/deleting` went with [`DELETE`](deleting-rows-taken-back.md). `tests/sql/refusals.slt` checks that the statement is refused.
- `test_appends_cut_short_by_a_blackout.py` went with [the sorting](sorting.md), whose entries in the trash are not promised. That an acknowledged append outlasts forgetful voters is in `recovery/test_receipts_before_the_answer.py`.
  That a blackout alone leaves no alarm and no trash is in `recovery/test_receipts_under_load.py`. Its drain beside a dead voter is the open [bug 1765](bugs/1765-drain-beside-a-dead-voter.md).

`test_restored_founder_gives_ids_again.py` differed from `recovery/test_ids_of_a_machine_that_is_off.py` in one machine's start, and is now that test's case `living`.
