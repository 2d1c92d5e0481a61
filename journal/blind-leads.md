# A lead that is shown nothing that it is blind to

## The problem

The holder of a task's keys was its lead. It numbered the rows, and each measure's holder sent it states by those numbers. The
sum of a group of one row is that row's value, and the lead knew which row. In about half of the slices it is blind to the measure's family, so
an ordinary `GROUP BY` on a key with many values gave it records. The privacy test had to excuse that.

## The options

| option | why not |
| --- | --- |
| States go from their holder straight to the relay | Keys and states must be together to pick a task's leaders, and to be merged before they travel. A relay would get every key |
| They meet at a member that does not know the numbers | It is as blind, and still reads a key beside a value. Numbers are given in order of first sight, so they must be shuffled too. And it is a third peer for every task |
| Masks that cancel across the slices | Not for minima, and no task could rank its groups |
| **Choose a lead that may see both** | Chosen. It is sent nothing that it could not be sent raw, which a test can check |

Numbering became a step like any other. Where the keys' holder may not see the measure, the measure's holder leads: it asks for the keys and
the numbers, where before it was sent the numbers and returned states. The calls are as many, and the bytes about the same.

## Two things stood in the way

**Two holders could be blind to each other.** A third peer then led, and the numbers travelled twice. That was so for `top_networks` in two
slices of ten, and it sent 93 MB instead of 79 for 38 million rows. But who is blind to what was only the first matching that had been found. Now
each holder is blind to the family on one side of its own, the side whose parity it does not store. Such a matching exists for 3 to 8 families,
is as balanced, and has no such pair.

**Nobody may see every family.** A job whose keys and measures read them all is done in parts, with a lead for each. The parts filter and number the same
rows, and each gives the other's measures the states of no rows, which merging ignores. The price is that filters and numbering are done twice.

## What it costs

All peers' CPU in ms (the least and the median of 24) and MB between peers, for 28.5 million rows on 14 peers. The two versions ran in turn on the same
files, on a machine whose load changed much, so only the bytes are exact. The later one also has the small savings of [cost-of-a-row.md](cost-of-a-row.md).

| | before | after |
| --- | --- | --- |
| `top_networks` | 460, 620; 59.2 MB | 460, 530; 57.8 MB |
| `loss_to_network`, of the busiest network | 180, 245; 5.2 MB | 200, 250; 4.5 MB |
| sums in all three families by `app`, which is in two parts | 400, 565; 37.2 MB | 460, 560; 37.2 MB |

## What is left

The second case below, and the keys of the next section, have since been dealt with: see [bug 56](bugs/56-blind-leads.md).

The keys and one measure may name every family by themselves, and all the four or five members that may see two of three families may be out. We
answer in both cases, with a blind lead, since any four losses must be survived. Relays and roots still see aggregates of single rows.

## Which three members matter

Changing who is blind to what moved the few places where keys of all families but one can meet. One seed of the fuzzer then froze all three, on 14 peers, and its query timed out. No table of blindness avoids that: 14 slots
that are each blind to one of four families leave some family only three. The test now asks that query with each of the three thawed in turn. The better cure is to number such keys in two steps, one family at a time, which is not built.

With all three dead the query was refused at once, but with all three frozen it ran into its timeout: a hedge needs somewhere else to go, and a frozen peer fails no call. The relay now gives up a
task when everyone who may do one of its steps has left a ping unanswered for 2 s. It does so only while ten members answer. Otherwise the relay itself may be cut off, or the right error is `range_unavailable`.
