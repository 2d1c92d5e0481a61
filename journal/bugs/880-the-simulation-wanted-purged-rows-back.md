# 880. The simulation wanted rows back that had been purged as expired

**Fixed.**

Seed 117 with `--alter` broke `salvaged`: an acknowledged batch was given up, and was not in the trash. No data was lost. The fault was in the simulation's rule.

The first guess was the fix of bug 890, which lets a cell leave a batch to another. A trace of the search showed that none was left so. One peer had the batch's stripe, and then none.
The kept snapshot's `retained_from` gave the cause. The lost end had purged all rows before 38.5 s of the run, and the batch was made at 37.9 s. Such rows stay expired, as docs/recovery.md says.

The rule now excuses a missing batch if all its rows lie before that time, which `never-early` checks like any other horizon.
Excusing whatever the shortest retention might have expired would need no query. But that is 2 s of a lost end of 2 to 9 s, so most batches would go unchecked.
