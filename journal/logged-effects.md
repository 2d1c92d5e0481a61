# The log holds effects

## The problem

The catalog's log held requests: "arrange the waiting peers", "a detour without these", "move this stripe", "relieve
somebody". Each voter ran the placement code to find out what they meant. Two builds with different policies would have
applied one log to different groups, with no error, and a restarted voter would have replayed its own log into a state
that never was. A test guarded this by a digest of a long churn, so every change of policy needed a new version of the files.

## Options

| | |
| --- | --- |
| keep requests, and gate each policy on a cluster version | every old policy stays in the program for ever |
| the leader evaluates requests and logs the changes | it must evaluate against entries that are not yet applied, or take one at a time |
| **the proposer decides from its own view, and the log holds the decision** | chosen. A view may be stale, so each decision carries a precondition |

## What was built

| command | it names | refused if |
| --- | --- | --- |
| `Admit` | each newcomer's cell | (a peer that no longer waits is passed over) |
| `FormGroup` | 14 members, and whether they are a home, a detour or a successor | they are not 14 peers of one cell; the home is gone; a group has been opened since the proposer looked |
| `Move` | the group, or its members | the stripe has moved since; a peer would get a second slot of it |

The old state machine made one detour for a hundred writers, since the second request found the first one's group. The
precondition of `FormGroup` does the same: the others are refused, look again, and find it.

Homes used to be formed as a side effect of a peer's coming up. Now the leader puts a new cell's first homes into the entry
that admits its peers, and the cell's failure detector forms later ones. It proposes successors one at a time, since each changes who is the least loaded.

Feeders and rollup builders were never in the log. Each peer works them out from its view, and two that disagree only waste work.

## What applying still decides

Ids, from a counter. When a stripe is full: by the stored `stripe_rows`, and by two limits that keep messages and views
bounded. When a move has ended. These are part of the format, and changing them raises its version.

## Tests

`state/tests/log.rs` drives the state machine by a policy that is written in the test, and checks
that just those groups result. It also replays a churn's log on a voter that is told another cell size and no failure domains, and
gets the same groups. A third test proposes unsafe groups and moves, and is refused.
