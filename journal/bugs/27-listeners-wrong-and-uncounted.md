# 27. Listeners stored wrong figures and texts, and lost records without counting them

**Fixed.**

Most of it came from libraries that pass over what they cannot read, and say nothing.

| what happened | now |
| --- | --- |
| Rates given as a size and a population, or as 2 of 3, were ignored | A rate is a fraction, also from a probability or from times. Each sampler has its own |
| Flows that came before their sampler's rate were stored as unsampled | They are dropped, as `no_rate` |
| A refused template left the old one in force, which made up flows | The exporter's templates are forgotten, and the refusal is counted |
| All after an unreadable set of IPFIX was lost without a trace | Each set is read by itself (`parse/sets.rs`), and stored or counted |
| One odd record of sFlow lost its whole datagram | Each sample is read by itself |
| A line that began with a number swallowed so many bytes | A number is a length only before a priority, or on a connection that has had one |
| A minus, an odd element or a process id's zeros vanished | What the library passed over stays in the text |
| One record that did not fit the table took its batch along | Only that record is refused. `stored` counts the acknowledgement's rows |

A flow that names no sampler and comes before its exporter's first announcement is still stored as unsampled. Nothing tells it from a flow that is. Since [542](542-listeners-and-restarts.md) a restart no longer brings that about.

**Cost.** An exporter that names a sampler and never announces its rate has all its flows dropped and counted. Sets and samples are copied once.

**Tests.** `test_listener_losses.py`, and four in `collector/src/parse/tests.rs`.

**Attacked.** Of 30,000 odd messages, those like `Jan  4 09:15:00 host - text` lost their host. All of such a message is now its text. And once a retention had been lifted or lengthened, one record
from before the horizon (bug 8) had its whole batch refused. It is now left out by itself. Both have tests in `test_listener_losses.py`.
Ten odd flows of IPFIX were sent too. Counters and times beyond 64 bits, also once scaled, are counted as malformed. A counter of 16 bytes is NULL, and a rate of 0 is taken for none.
