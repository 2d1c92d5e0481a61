# 3003. `PURGE TRASH` deleted given-up rows while the search or the alarm was open

**Fixed.** An independent tester of the operator's tools ran `PURGE TRASH` after a `recover` while a peer was silent, and during the alarm for lost commits. The entry with 300 acknowledged rows was gone both times, though two pages said that it is spared. The alarm needs no operator, so a job's periodic purge could take the rows before anybody had looked.

**Cause.** `Purged::All` stood for every entry, whatever its cause. Only the rows that had not been found yet waited for the search. The end of the search also ignored the purge's date.

**Fix.** A purge of everything spares the given-up and uncertain entries, and does not end the search, if a search or the alarm has been open at any time since its date. `PURGE TABLE` then takes such an entry only by its `ID`, since a job may purge its own table by the same name. [purging-beside-a-search.md](../purging-beside-a-search.md) has the design, and what remains under floors 3 and 4.

**Cost.** A purge that crosses the search's last report spares those rows, and must be run again. Under a floor below 5 and beside a search, it is one command for each entry, and so is not atomic.

**Test.** `recovery/test_purges_beside_a_search.py`, `golden/test_deletions_before_finalize.py`, and two in `records/src/state/tests/salvage.rs`.
