# An independent check of the trash and of the upgrade

A tester who wrote neither read [the trash](trash.md) and the conversion of stored formats, and then tried to break them on real processes. Most trials ran once.

## What broke

| | |
| --- | --- |
| A horizon that f03f0682 had left in the future outlived the upgrade, so fresh rows got 200 and were never seen | [bug 510](bugs/510-wrong-time-server.md). The rows now come back. If the old version had deleted them, appends for those times are refused |
| A look-up table could be made anew only 305 times a day | [bug 601](bugs/601-labels-in-the-trash.md) |
| Slow disks counted as jumps of the clocks | [bug 602](bugs/602-slow-ticks-taken-for-jumps.md) |
| After an upgrade, full disks purged nothing for a day | [bug 603](bugs/603-full-disks-after-an-upgrade.md) |

All four were suspected from the code first. Two lie where the upgrade meets the trash, which neither the golden cluster nor the simulation reaches.

## What held

- 186 random steps on two cells, against a model: appends, retentions, purges, `DROP` and `UNDROP` of a log and of a joined look-up table. Old snapshots were asked with and without rollups.
- Four peers removed and four more killed, with dropped and expired rows in the trash. All rows came back.
- Nine ways of writing a purge or `UNDROP` under lesser tokens, over HTTP and PostgreSQL. Nine malformed or read-only ones under an administrator's purged nothing.
- All clocks set to +20 minutes, +40 minutes, -1 year, +1 year, -20 minutes, -55 years and right again, with an append at each.
- Clocks a year ahead at the first start after an upgrade. All rows vanish with no hold, as the manual warns, and come back when the clocks are corrected.
- Clocks ten years behind at that start, and then corrected.
- An upgrade with broken loads of CSV, NDJSON and Parquet that were then resumed, an open invitation, listeners on the old tables, an expiry under way, a fresh drop and a voter that was away.

Peers that restarted with their clocks in 1972 did not reach each other. The likely cause is the certificates' first day, and it was not looked into.
Wrong clocks in one cell only were read, and not run.

## The tests that the two changes replaced

| test | verdict |
| --- | --- |
| `test_horizon.py`, `test_retention.py`, and the others that gained a `PURGE` | As strict: the purge makes the state that they had, and no assertion changed |
| `reset-retention` | Stricter: it has both old cases, and two in which rows must come back |
| `freed-room` and the judge | Unchanged. Their trash lasts 2 s, and their retention only shrinks |
| promise 35 | Weaker on purpose: expiry may be later by an unconfirmed jump or blackout |
| promises 39 and 56 | 39 is changed on purpose, and checked both ways. 56 is stronger |
| the state's tests of retention and order | They had moved to `restores: false`, which only old logs have. They now use the command that peers send |
| the simulation's `rows_for` | Looser only across a retention that may have been lengthened, where the old rule is no longer true |
| the simulation's `let_all_expire` | It wants the same end, but is looser in time. It first waits for the lead that the cluster itself reports, so it cannot see a false lead such as bug 602's. Only `test_slow_ticks.py` checks that |
| the catalog's digest | Stricter for version 22, with its shapes and 10,000 replayed entries. Nothing pins what version 23's new commands do until its release |
| `files_of_version_1_…` | Refusal is checked more strictly. Reading version 1 is gone, which is safe: store 2 is older than catalog 22, so no cluster that f03f0682 can open has such files |
| `read_forged` | As strict: it returns early only on `Undecodable`, where the old store dropped the record, and `versions.rs` checks that case |
