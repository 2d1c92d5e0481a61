# 1060. An answer looked whole or exact in tools that hide notices

**Limit.** A review of the project's documents noted that Grafana, and any client with `client_min_messages = warning`, shows neither a bound nor `retained_from`.

**Cause.** PostgreSQL's answers have no place for either, so both went as notices.

**Fix.** They are warnings. A tool that shows none could only be told by an error. But the interface has approximate functions and queries over expired times answered, and every dashboard as wide as its retention would fail.
No fix is possible for such a tool. It shows only names, rows and errors, and the interface fixes all three: an extra row or another name would be a wrong answer to every other program, and the port cannot know what a client will show.
Grafana and a program that reads its warnings send the same bytes. So the safest default is the right rows, with a warning.

A second reader looked for another channel. `application_name` and `client_min_messages` are the client's to choose, and say nothing of what it shows. Run-time parameters and command tags are hidden by the same tools, and a column's name is what programs look it up by. So the argument stands.

**What is left.** A tool that shows no warnings, such as Grafana, does not say that a column is approximate, or that earlier rows have expired. **Meanwhile.** Say so in the panel's title, or read `SHOW shardcount.bounds`.

**Cost.** Their SQLSTATE is 01000, and only `client_min_messages = error` hides them.

**Tests.** `clients/test_tools_that_hide_notices.py`.
