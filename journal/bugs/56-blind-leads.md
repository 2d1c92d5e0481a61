# 56. With four peers dead, a lead is handed complete records

**Fixed.**

With four peers dead, `SELECT c, sum(a) FROM three GROUP BY c` gave 67 complete records to leads, by the privacy test's spy.

As few as three members may see both the keys and a measure. When all were out, a lead that was blind to the measure was taken, and it knew which rows were in which group.

No blind peer leads any more, and one that is asked refuses. The task is done *apart* (`query::member::apart`). One member has the keys numbered a family at a time, joins the numbers and shuffles the groups.
It is shown only bitmaps and numbers. The holders send keys and states straight to the relay, which is not told the rows. Lists of values are sorted first, since their order would tell.

What a relay learns from aggregates of single rows is as documented, but for such a task it now sees every group, and not only those that the query asks for. A relay that is a member does none of the task's steps,
unless nobody else is left for one. Keys and one measure that name every family between them still have a blind lead, with nobody out: that belongs to bug 57.

It costs such tasks a second numbering of the keys, two more hops, and the relay's memory for their groups. Each relay of a paged answer does them anew. There are four new messages.

`four_losses_complete_no_record_at_a_lead` in `crates/peer/tests/privacy` shows it. `test_keys_and_measures_need_no_peer_that_may_see_them_all` checks the answers.

**Attacked.** Over 20,000 random queries with many keys were compared with DuckDB while four peers were dead or frozen, on 14, 18 and 28 peers. For some 9,000 of them a trial build did *every* task apart.
So were pages, top-k, exact quantiles and distinct counts over 2,000,000 rows, and 1,307 queries during which peers died and froze. No answer was wrong.
With blind leads put back, `four_losses_complete_no_record_at_a_lead` finds complete records.
