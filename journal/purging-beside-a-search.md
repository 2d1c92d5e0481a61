# Purging beside a search

`PURGE TRASH` must spare what a search for lost commits has found ([bug 3003](bugs/3003-a-purge-took-given-up-rows.md)). But logs are replayed, so what the command `Purge { All }` does may change only at a new floor. Clusters stay at floor 3 or 4 for as long as their operators like.

| option | verdict |
| --- | --- |
| Change the state machine at floor 5 only | Leaves the loss in every cluster that has not finalized |
| Refuse the statement while a search is open | Breaks the documented "purges only the rest", just when full disks need it |
| The proposer always names each part | One mechanism, but no purge is atomic any more, and a proposer cannot know whether an alarm was ended after the purge's date |
| The state machine from floor 5, and the proposer below it, only beside a search | Chosen. Both call `Common::parts_of_trash` and `Common::has_searched_since` |

None of the rejected options was built.

**Why the proposer's view is enough.** The view is at least as new as the purge's date. Rows that are found later restamp their entry, and every purge spares an entry that is newer than its date.

**The date counts, not the arrival.** The first draft asked only whether the search is open now. But a purge whose reply was lost is sent again, and would then delete what its sender was promised to keep. A search's reports have dates. The end of the alarm and of a salvage have none, so from floor 5 the state machine notes them beside the dates of operators' changes. That changes no stored type.

**What remains below floor 5.** A purge that is dated during the alarm or the search deletes the found rows if it arrives after `RESUME EXPIRY` has ended the alarm, or after the salvage is over. Those rows were in the trash at its date. While some peers run an older binary, a purge that is sent to one of them has the old bug.
