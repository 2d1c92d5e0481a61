# Voters that come back

Raft assumes that a voter remembers its votes and its log. Ours may come back with an empty disk, a rotten one, or an older
copy that looks perfectly healthy. The code is `crates/catalog/src/voter/`.

## The options

| on a restart | verdict |
| --- | --- |
| Resume | Loses commits. The model finds it at once, and so do 1,069 of 20,000 random walks with five voters. |
| Rejoin as a learner under a new identity | Safe, and what design.md suggests. But each restart is three changes of membership, during which majority reads wait. After a blackout it needs a second rule, for logs that disagree about who the voters are. Not built. |
| Keep the identity, and refuse votes to candidates below a known log position | Probably safe, and copies nothing. But the voter votes before it has caught up. Not built. |
| Keep the identity, and stay out of Raft until a sure log has been copied | Chosen. |

What makes a new identity safe is not the name. It is that an entry gets committed *without* the returning voter: a candidate that
it once backed lacks that entry and can no longer win, and all that it once acknowledged is in the leader's log. An empty entry
does the same. So a restarted voter asks the leader to commit one, copies the leader's checkpoint, log and vote, and only then
starts openraft, unmodified. New voters come in the same way, and so does the founding.

The price is a copy at every restart: 0.94 and 0.97 s with a 17 MB checkpoint of 9,000 peers and 310,000 stripes, on a busy machine.
In return the storage is simple. A voter never trusts its disk to be new, so a damaged record just ends the file, and a small
checksummed log does where a database would need repair. A running voter rewrites its files every 10 minutes, so that rot does
not last.

## Blackouts

With 5 or more restarted there is no leader. A commit was on 5 disks and 4 may have gone back, so the only witness may be any one
voter. **All 9 must answer.** Each then copies the best log and takes the highest vote. They refuse, and say why in their logs, if
a voter is silent, if 5 have no log, or if any peer asked knows a newer roster than the best log has.

So a blackout after which one voter stays dead stops the catalog. No rule can do better with 4 old disks allowed. The way out is
`shardcount recover`: the best log that can be reached becomes the catalog, and terms, snapshots and ids leap by 2^30 so that none
is used twice. The limit of 4 is counted over one whole survey, a few seconds at most, and not only at each instant.

A returning voter answers no query until it votes again. Whoever restarts peers one by one, waiting for each to answer, then cannot
take the majority away.

The first seed founds a cluster only when every seed says that it knows of none. Every peer keeps the roster on disk, so a second
cluster takes the loss of all the seeds' disks at once. Even then the two do not mix: every call carries the cluster's id.

## The model

`voter/model.rs` has votes, logs, and tallies that outlive their sender's memory. With three voters, two terms, three entries and
two restarts it has 1,496,023 states, and none loses a commit. It catches four planted bugs: resuming, surveying only a majority,
copying from a leader without the new entry, and not taking over the vote.

The first model missed the last of these. It let a candidate win in the same step as its last vote, so with three voters no vote
was ever outstanding. Winning is now a step of its own. Random walks with five and nine voters find nothing either, but they are
weak: they catch resuming, the hasty survey in 3 of 20,000 walks with five, and never the other two bugs.

Changes of membership are not in the model. `tests/faults.rs` covers them on real sockets: clients check every reply while voters are
frozen, killed, wiped, rolled back and replaced, and half the rounds end in a blackout. Four runs of 40 rounds passed, with 89
promotions of a new voter between them.

## Elections

Heartbeats go every 200 ms, and an election starts after 1.1 to 1.7 s of silence, with a pre-vote so that a voter that wakes up
deposes nobody. Each voter draws its timeout once from the host, because openraft's randomness cannot be replayed. At 2,000 commits
a second the slowest commit took:

| | load average near 50 | near 170 |
| --- | --- | --- |
| leader killed | 1.25, 1.25, 1.25 s | 1.32, 1.51, 1.54 s |
| leader frozen | 1.26, 1.46, 1.46 s | 1.30, 1.36, 1.44 s |
| leader and 3 voters frozen | 1.34, 1.48 s | 1.54, 1.60, 1.65 s |

These predate the early election of [small-appends.md](small-appends.md). None failed. (A third run in the lower left took 64 ms, so it must have missed the leader.) A voter that is silent for 10 s, is
draining, or shares a failure domain without need is replaced by a learner that has caught up.

## What went wrong

- After a restart of the whole cluster, four voters once stayed out for 10 s, and one more death then cost the majority. They were
  copying from a voter that was itself just starting, and whose answer waited for a lock that it would never give back. Fixed in
  21ad655. The audit's blackout had passed over it, since five voters are enough.
- That run also showed how unforgiving the rule is. Once five are out, a death every 3 s keeps all nine from being up together.
- Two minutes later in that run, two more voters failed to come back under a leader that still seemed to commit. **The cause is not
  known.** A busy compute pool on the leader, and returned voters that do not acknowledge, were both tried in tests and did not
  reproduce it. The same load on the fixed code (34 deaths, 17 of them wiped, and 17 freezes) failed none of 1,400 queries, and
  every voter was back within 1.6 s. A voter that stays out now logs which step fails.
