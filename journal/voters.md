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
In return the storage is simple. A voter never trusts its disk to be new, so a damaged record just ends the file (which then counts as a lost disk), and a small
checksummed log does where a database would need repair. A running voter rewrites its files every 10 minutes, so that rot does
not last.

## Blackouts

With 5 or more restarted there is no leader. A commit was on 9 of 13 disks, so on five of any nine that answer, and one of those has it while at most 4
disks are bad. Each returning voter copies the best log and takes the highest vote. They refuse, and say why in their logs, if fewer than 9 answer, if 5
have no sound log, or if any peer asked knows a newer roster than the best log has. The limit is counted over one whole survey, a few seconds at most,
and not only at each instant. Past it the way out is `shardcount recover` ([two-recoveries.md](two-recoveries.md)).

There were nine voters at first, with a majority for everything. No rule for nine both bears one old disk and goes on with four dead:
[bug 1](bugs/01-bad-disks-and-silent-voters.md) has the argument. The rest of this section is from that time, and explains the fence, which has stayed.

**The first rule was that all 9 must answer,** argued from 4 old disks besides the silent voter. That is 5 losses, one more than the brief's. An outside
check showed the price: one dead voter stopped the cluster for good after a power cut, or after four more restarted at once. So did a rolling restart, because `/v1/ready`
said yes as soon as a voter knew its cell. It now waits until the voter votes, as queries always did. All three are in `tests/test_voters.py`, and failed.

| with a voter silent | verdict |
| --- | --- |
| Wait for all 9 | Survives 4 old disks and any silence, but not one death. |
| Go on with those who answer | Loses commits with five voters in the model. A silent leader still counts an acknowledgement that its sender has forgotten. |
| First have those who answer promise the highest term heard, plus 1 | Loses commits: a silent candidate may stand in that very term, with a forgotten vote. |
| Plus 2 | Loses commits still. openraft's pre-vote leaves no trace, so a candidate can climb any number of terms unheard. |
| Plus some billions | Each failed fence would leave a silent voter that far ahead, which is the same problem again. Not built. |
| Plus 2, and a voter that grants a pre-vote first stores the candidate's present term | Chosen. Nobody can stand more than one term above a majority. |

The promise is the *fence* (`voter/fence.rs`). It comes after 10 s of waiting for all nine, since every voter that comes in time makes room for one more old disk, and
with all nine no fence is needed. A fence is a floor and not a lock, so eight voters that fence at once do not compete. At worst each costs an election.

With nine voters, 4 old disks and one silent voter could then lose a commit. Now it takes a fifth bad disk. `voter/alarm.rs` notices when a voter that has the commit returns. For that, the
log notes how far it is committed, without a sync of its own, and the checkpoint keeps the last entry of each earlier leader. A voter that was only frozen
must also leave Raft: openraft takes it for granted that a new leader agrees with all that a follower has applied.

The first seed founds a cluster only when every seed says that it knows of none, and it has been asked to ([foundings](foundings.md)). So a second
cluster takes the loss of all the seeds' disks at once, and a new permit. Even then the two do not mix: every call carries the cluster's id.

## The model

`voter/model/` has votes, logs, fences, and tallies that outlive their sender's memory. Any message may be withheld for ever, so every partition is among
its runs. No search lost a commit:

| voters, quorum, bad disks | bounds | states | |
| --- | --- | --- | --- |
| 4, 3, 1 | no leader; anyone stands, any number of times in two terms; anyone restarts, once in all | 11,728,708 | in the tests |
| 4, 3, 1 | a leader; one candidate stands once; two followers restart, twice in all | 1,882,467 | in the tests |
| 4, 3, 1 | the leader and a follower restart, twice in all; either of the others stands, once in all | 3,842,284 | in the tests |
| 4, 3, 1 | the same, twice in all | 80,701,807 | once, on an earlier model |
| 4, 3, 1 | a leader; anyone stands, any number of times in the next term; anyone restarts, twice in all | 121,719,992 | once |
| 3, 2, see below | no leader; anyone stands, any number of times in two terms; anyone restarts, twice in all | 8,281,035 | in the tests |
| 5, 3, see below | a leader; two candidates stand twice in all; one voter restarts | 14,023,433 | in the tests |

Four voters are the real rule, for one loss in place of four. They lose a commit with two bad disks, and so do three with a bare majority. They catch five
planted bugs: resuming, copying from a leader without the new entry, not taking over the vote, a survey of too few, and a missing fence. They did not show
the need for the fence's margin of 2. Five voters with a bare majority do, if only sound disks count in a survey. So that search stays, and the margin too.
So does the search of three voters, on the same terms, since it is the only one with any roles and two restarts that is short enough for the tests.
The candidate that climbs unheard takes four campaigns, so it is a script: it loses a commit without the stored pre-vote, and is stopped with it.

The first model missed a voter that does not take over the vote. It let a candidate win in the same step as its last vote, so with three voters no vote
was ever outstanding. Winning is now a step of its own. Random walks through partitions with 4, 7 and 13 voters find nothing either, but they are
weak: they are only known to catch resuming.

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
draining, or shares a failure domain without need is replaced by a learner that has caught up. So is one that is full or slow, unless that would crowd a domain.

## What went wrong

- After a restart of the whole cluster, four voters once stayed out for 10 s, and one more death then cost the majority. They were
  copying from a voter that was itself just starting, and whose answer waited for a lock that it would never give back. Fixed in
  21ad655. The audit's blackout had passed over it, since five voters are enough.
- That run also showed how unforgiving the first rule was. Once five were out, a death every 3 s kept all nine from being up together.
- Two minutes later in that run, two more voters failed to come back under a leader that still seemed to commit. **The cause is not
  known.** A busy compute pool on the leader, and returned voters that do not acknowledge, were both tried in tests and did not
  reproduce it. The same load on the fixed code (34 deaths, 17 of them wiped, and 17 freezes) failed none of 1,400 queries, and
  every voter was back within 1.6 s. A voter that stays out now logs which step fails. Over 200 later restarts under
  starvation did not bring it about either ([bug 85](bugs/85-seen-and-never-traced.md)).
- The simulation lost an acknowledged commit: four voters had old disks, and the fifth that had it was given up though it had been running for 8 s.
  The voters that gave it up had been frozen themselves, counted that as waiting, and missed it in one survey as they woke. Now each voter's silence is
  counted by itself, and a survey adds 2 s at most. That run also showed that **the alarm can miss a loss.** Only peers that followed the feed
  still knew of the commit. They went on from it, so their views differed from the voters' state, and a newcomer could not fetch that stripe.
  That takes more than 4 voters that are old or silent. Now a call for changes names the leader who wrote the view's last entry, and a voter that
  lacks that entry raises the alarm. Having every peer ask the voters after each election would catch a little more, but thousands would dial them at the worst
  moment. So a commit that only a feeder's followers remember, the feeders having restarted too, still goes unnoticed.
