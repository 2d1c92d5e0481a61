# 424. With four peers dead, stand-ins for long strings wait for each other's memory

**Open.**

**How it showed.** Found by a tester of the core. 14 idle peers had one append of 30 strings, 59 MB in all and 10.8 MB in its heaviest slice. `SELECT count(DISTINCT s)` took 1 to 2.5 s.
With four peers dead, 6 of 8 tries failed: with `overloaded` after 21 to 25 s, with `timeout`, and once with `too_large`. No answer was wrong. That breaks promise 23.

**Cause.** Room that is reserved, and not memory that is used. In the metrics, three stand-ins sat idle with 45 to 70 MiB in use, of a budget of 192. Each had seven to nine of its ten replies.
Every 3 s, which is `WAIT_FOR_ROOM`, they counted a refusal and began again. No metric shows what is reserved, so these sums are from the code:

- A rebuild reserves 96 MiB for its ten replies (`Reader::rebuild`). It keeps all of that while they arrive, so those count twice.
- Each task at the stand-in reserves 24 MiB for its slice (`SliceData::fetch`), also while it only waits for its turn to rebuild.
- A member needs 24 MiB more to make a reply (`Reader::serve_lanes`).

With four peers dead, a rebuild needs a reply from every peer that is left, the stand-ins too. So each holds its room, and waits for a reply that the others have no room to make.

**What was tried.** A rebuild gave back its room as the replies came, and a task reserved none while its own peer rebuilt for it. On a heavily loaded machine, 9 of 12 lone queries were then answered,
where 2 of 7 were without the change. The others still got `overloaded` or `too_large`, and those refusals were not traced. With eight queries at once, the largest peer took 240 MiB of its 256, against 233.

**Why it is open.** That change was not kept. It did not end the failures, and it let tasks read slices from the stash with no room reserved, which might take a peer past its limit.
A stand-in should rebuild a long heap in parts, so that it never needs ten whole replies. But a member can be asked only for whole zones, and one zone may be the whole heap, so that takes a change to the protocol.

The same rows in six appends were read in 6 of 6 tries with four peers dead, in 2 to 3 s.

**Tests.** `test_long_strings_are_read_with_four_peers_dead` in `test_long_strings.py` is expected to fail. It asks once, and passed in three of five runs on a busy machine.
