# 1118. The console's chart left out the highest series

**Fixed.** An independent tester who played a user charted a week of 200 switches by the hour. The switch that peaked on the last day was missing.

**Cause.** The series were chosen, and drawn, from the first 20,000 rows.

**Fix.** They are chosen from all rows. Lines with too many points keep the highest of each run of points.

**Cost.** One pass over all of an answer's rows in the browser.

**Tests.** `clients/test_what_the_console_leaves_out.py`.
