# 3045. One large append makes grouped queries fail for as long as its rows are kept

**Fixed.** Independent testers of queries and of the limits both found it, at b1d9199f. After one append of 4 million rows with distinct keys, a top-k got `too_large` or `overloaded` on an idle cluster. The same rows in 40 appends were answered.

**Cause.** An append is never split among stripes, and a task was never shorter than a stripe. One slice's groups then passed a step's 96 MiB, or found no room.

**Fix.** A task of one stripe that proves too much is asked again in up to eight *sections*, and those in turn, down to the 25,000 lines of a bulk load's stripe (`query::plan::section`).
A section is a run of lines, which each member takes from the lines that the stripe's name covers, in the one function that finds a task's rows. So filters, edges, stand-ins and mirrors know nothing of it, and stored rows are served as they are.
It is part of the task's name, and of the fingerprint by which the scheduler asserts that each row counts once. A lead treats any `too_large` of a step as a reason to cut, if the task has a stripe that can be cut.

| option | why not |
| --- | --- |
| split an append among stripes | It changes the commit, and does nothing for stored rows, or for the stripes of 2 million rows that small appends fill |
| cut by zones | The relay has no directory, and would have to ask for one |
| cut every large stripe at once | Most queries have few groups, and would pay for more tasks |

**Cost.** The first attempt is wasted, as it is for a task of many stripes. A stand-in may rebuild the whole slice for each section. A share's cut has a new form, which is sent only once version 5 is active: until then the query fails as before.

**Tests.** `test_a_top_k_over_one_large_append` in `sizes/test_small_answers_called_too_large.py`, also with four peers dead and a window that cuts the stripe, and `the_parts_of_a_stripe_have_each_line_once`.
