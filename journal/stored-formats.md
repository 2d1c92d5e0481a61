# Stored data that opens in every later version

## The problem

Up to commit f03f0682, a new version of the catalog's files meant a new cluster and loading all rows again. Rows from listeners exist nowhere else.
Nearly everything stored was postcard, derived from the live types, so one added field changed a format without anyone noticing. The only guards were
two files of an unreleased store version, and one digest over a handful of the catalog's 35 commands. The store also took a sound record that did not decode for damage
([bug 505](bugs/505-sound-record-taken-for-damage.md)).

[crates/format/README.md](../crates/format/README.md) has the resulting rules. This entry has the reasons.

## The log holds commands

A voter's files are a checkpoint and a tail of commands, and the checkpoints lie at different entries. In the golden cluster all 13 differ, with tails of 218 to 419 entries.
Every voter must come to the same state.

| option | verdict |
| --- | --- |
| Freeze version 22's state machine, apply old entries with it, and convert at one entry | Not built. It is exact by construction, but copies about 3,300 lines for each release. And views and their feed would have to be served from the old state until that entry commits |
| Apply the whole tail at the start, and then convert | Not built. It needs the frozen machine too, and is wrong for entries that are not yet committed |
| Convert each old command into a live one with exactly the old effect | Chosen |

The choice rests on one equation: `convert(apply_22(s, c)) == apply(convert(s), convert(c))`. A generator inside f03f0682's source wrote 10,000 entries of random commands, with
late and repeated deliveries and recoveries, their receipts, and the state around each hundred. All 35 commands succeed in them, and 21 of the 22 refusals occur (not `VoterFull`).
The live code replays them. As a trial, one line was taken out of `drop_table`, and the test failed and showed the field that differed.

The price is that the live state machine carries old behaviour for good, behind fields and commands. A redesign of the state must still be able to do what the 35 commands did.
If it cannot, the first option remains open, and the same logs would test it. The logs are also too small to reach most limits, such as 4,096 appends in a stripe, so a changed limit is not noticed.

## Converting by name

The frozen types are plain copies that name nothing live. Three ways from them to the live types were weighed:

- **A `From` for every type.** The compiler checks it, but it is hundreds of lines that need private fields of several crates, and every new field edits them. Not built.
- **A frozen module for the newest version too,** with conversions from bytes to bytes. One new field then means copying each type that contains it. Not built.
- **By name:** write the frozen value as MessagePack with field names, and read that as the live type. A new field needs only `#[serde(default)]`. Chosen.

The danger of the last is that serde silently skips a field that the live type has lost. The first guard was `serde_ignored`, which failed on the first state that it met,
with "non-string key": some maps have tuples as keys. Now `carry` converts back, and compares the bytes. A guard was needed at once: `EntryId` had just been reshaped with the same bytes and
other names, which is what `recast` is for.

A state of 300,000 sealed stripes (11.7 MB) converts in 0.9 and 1.2 s, in two runs on a busy machine, against 0.04 to 0.05 s for plain decoding. The process peaked at 260 MiB.
That is paid only until the checkpoint has been written anew, so it was left. It is about a peer's default memory, on top of which voters keep the catalog anyway.

## Shapes in place of sample records

The plan was a sample's bytes for every variant of every stored type. Samples written by hand miss the variant that nobody thought of, and do not notice two fields of one type changing places.
So a test traces each type through its own `Deserialize`, and compares the text with a recorded shape. The shapes of catalog 22 were traced from f03f0682's own types, which also shows that the frozen copies are exact.
The same tracing yields a value of every old variant, and each must convert. `serde-reflection` does such tracing, but keys types by name, and the state has `Range<i64>` beside `Range<Snapshot>`. It was not tried.

A shape cannot see meaning. Digests of pieces and of rollup counters, made by f03f0682's code, hold that.

## The golden cluster

34 peers take 3 MB compressed. Everything is done once before a `recover` and once after, which puts it both in the checkpoints and in the tails. The tails have 31 of the 35 commands:
`Admit`, `SetFull`, `SetSlow` and `HasHeld` are only in the random logs.

- The first capture was killed when a new fragment appeared after a drain. Decoding its logs showed no move under way in the drained peer's cell. The tool now holds up the renames, and 15 stripes are moving.
- The catalog stores addresses, and copies must run side by side. So each copy starts at new addresses, which is a harder start than a real upgrade has. One upgrade in place, of 16 peers under `dev`, answered
  after 1.3 s, and f03f0682 then refused all 16 directories and changed no file.
- The tests of answers and retries pass on f03f0682 itself, and on the new build with its clock 20 years ahead.
- Reading the peers' logs showed a false warning after an upgrade, that `catalog/panels` had been changed from outside. The check compared bytes, and the file was only in its old version.

## Left out

- Upgrades one peer at a time, and any way back but copies. Those [came later](rolling-upgrades.md).
- A rollup's sheets are derived, so a file of them that does not decode is built again, and does not stop the peer.
- A rollup's definition is converted, but its SQL is still not stored. The names of its functions therefore stay part of the format.
- Nothing tests resuming a load across an upgrade, or an invitation that is open across one.
