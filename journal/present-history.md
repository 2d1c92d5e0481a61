# What belongs to the present history

After `restore`, up to four directories may hold the abandoned history, if they had the command and no copy. Version 4 passed over their logs only at the voters' start, and only while five peers said that they had not seen the restored catalog work.
So `recover` took such a log ([3001](bugs/3001-recover-takes-the-abandoned-log.md)) and believed such a note ([3002](bugs/3002-the-cut-of-an-undone-recover.md)), and five peers that were merely behind cut a log that had served ([3005](bugs/3005-a-restored-catalog-goes-back.md)).
All three lack one fact: was this written since the restore?

## Options

Only the last was built. The others were dropped on paper.

| where the fact is | why not |
| --- | --- |
| Each peer's flag that it has seen the catalog work | It is written after the acknowledgement, and an old disk lacks it. That is 3005 |
| The log's `LeapPast`, seen as an offset above N | A survey has no state, so it takes a new message, and a replay of entries whose commit a power cut has hidden. An N that is low for the abandoned history makes that history look restored |
| A stamp in `catalog/` | It is not written at once with the log, and no note or panel has it |
| The peer sets its whole history aside once it finds itself odd | True copies can lack an entry too, after a `recover`, and a voter would then drop commits of the present |
| **The terms** | |

## The rule

No voter of incarnation N takes part in a term below 4096 N. `restore` refuses a directory whose log has got so far, which no N of the manual's recipe can meet. A term is in every survey, entry and note already, so no message or file changes,
and the restored logs outrank the abandoned ones wherever logs are ranked. `consensus::seat::restored` has the two pure functions:

- **`Present::of`, for logs.** If one was written since the restore, it is never cut, and no earlier log is fetched. Otherwise the fifth best counts, as before. The voters' start and `recover` both ask it.
- **`believed`, for what peers say.** One word is enough from a peer that has seen the restored catalog work, and otherwise it takes five. It is asked for cuts and revoked tokens.
  A peer writes that flag only after it has replaced a note or a list of tokens that the restored catalog contradicts.

A store's lists of spent pieces have no term, and outlast that moment. So in a cluster that was ever restored, the search believes a list only from five peers. A rarer list still settles disowned pieces, and those that under five peers have.

The editions of the arbiters' panels leap like the terms, once version 5 is final. An abandoned panel had outranked the present one, and `recover` then wanted a quorum of the wrong peers.

## Wrong turns

- **The fifth best log may be a former voter's,** if most copies are silent. A first draft left out the logs that are older than a list of voters which five peers know. But such a list spreads by hearsay, so the abandoned one would have left out all the copies.
  `recover` now takes that old log, and the later rows go to the trash. With under five logs it refuses while any peer is silent, and no voter starts. A second tester showed why the log's own voters will not do: an abandoned `recover` may have left just one.
- **"Never cut a restored log"** fails a second restore with the same N, which the manual forbids and a test tries. Nine sound copies among a log's own voters prove that its commits are not of this start, and only they overrule it.
- **The test of the spent lists passed on the old code,** twice. The odd peer's receipts raised the alarm, whose search found what the first had missed.

## Cost

A term takes up to nine bytes in each entry of a restored cluster, where it took one. A cluster that version 4 restored has one election when its first voter is upgraded.
After a restore, a failed attempt whose retry is listed by under five peers may show among the uncertain rows.

## Left

A `recover` that comes before the restored catalog has ever worked may still be sent on to the abandoned panel. It is then refused if too few of those peers answer, until the odd peer is stopped. That was only read.

## The planted bugs

`tests/plant.py` has 3001 as `recover-takes-the-abandoned-log`, 3002 as `undone-cut-binds-a-recover` and 3005 as `restored-log-is-cut`. None has been caught yet, in 94, 24 and 8 seeds, and the full thousand have not been run.
The simulation has no old disk after a restore, which 3005 took. Two of those seeds failed with the switch off too, which was [bug 3321](bugs/3321-a-later-list-of-voters-without-a-log.md).
