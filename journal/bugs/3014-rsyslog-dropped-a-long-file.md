# 3014. The recipe for rsyslog dropped a third of a long file

**Fixed.** An independent tester who followed the manual found it. Of 1,000,000 lines about 620,000 were stored, with the peer up, and nothing counted the rest.

**Cause.** The action's queue dropped whatever came while it was full, and `imfile` reads faster than a listener commits.

**Fix.** `deploy/rsyslog.conf` has two queues. That of files never drops, and a file that names its ruleset is read only as fast as it is sent. That of all other messages still drops when it is full, and `impstats` sends their number to the table.

| rejected | |
| --- | --- |
| One queue that waits | While the peer is away it stops the machine's own logs, and then the programs that write them |
| A reader that waits from 1,000 queued lines on | It was tried, and sent nothing: `imfile` queues 1,024 lines before it wakes the sender |
| A queue on disk | It keeps complete records there, and still has an end |

**Cost.** A second connection. A file that does not name the ruleset holds up the machine's other logs once 100,000 of its lines wait.

**Tests.** `tests/listeners/test_recipes.py`, with the real rsyslog and smaller queues.
