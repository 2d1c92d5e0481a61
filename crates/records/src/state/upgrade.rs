//! Converts the state and the commands that earlier versions stored.
//!
//! Each voter converts its own checkpoint and then applies the converted tail of its log, and their checkpoints lie at
//! different entries. They come to the same state only if converting and applying can be done in either order:
//!
//! ```text
//! convert(apply_22(state, command)) == apply(convert(state), convert(command))
//! ```
//!
//! So a converted command must have exactly its old effect and outcome, for ever. New behaviour is a new command, or a new
//! field whose converted value means the old effect. The tests below replay logs that each release's own code applied.
//!
//! [`carry`] converts by name, so a new field needs only `#[serde(default)]`. For any other change, take the old value
//! apart here, build the changed parts, and carry the rest.

use std::iter::repeat;
use std::sync::Arc;

use format::{Undecodable, carry, v22};
use layout::{Digest, Entry, GroupId, StripeId};

use super::State;
use crate::rollups::Chain;
use crate::{Build, CellId, Command, Proposal, RollupId, Run};

impl State {
    pub fn from_22(mut old: v22::State) -> Result<State, Undecodable> {
        let chains =
            old.holdings.iter_mut().map(|(&cell, it)| (CellId(cell), std::mem::take(&mut it.chains)));
        let chains = Vec::from_iter(chains);
        let stripes =
            old.holdings.iter_mut().flat_map(|(&cell, it)| it.stripes.iter_mut().zip(repeat(CellId(cell))));
        let unsealed =
            Vec::from_iter(stripes.filter_map(|((&id, it), cell)| Some((cell, id, it.entries.take()?))));
        let mut state: State = carry(old)?;
        for (cell, id, entries) in unsealed {
            let entries: Vec<(Entry, Digest)> = carry(entries)?;
            let entries = Box::new(entries.into_iter().map(|(entry, _)| entry).collect());
            state.holdings[&cell].stripes.update(StripeId(id), |stripe| stripe.entries = Some(entries));
        }
        for (cell, chains) in chains {
            for (rollup, v22::Chain { home, builds }) in chains {
                let builds = builds.into_iter().map(Build::from_22).collect::<Result<_, _>>()?;
                state.holdings[&cell].chains.insert(RollupId(rollup), Chain::new(GroupId(home), builds));
            }
        }
        Ok(state)
    }
}

impl Proposal {
    pub fn from_22(mut old: v22::Proposal) -> Result<Proposal, Undecodable> {
        let build =
            if let v22::Command::Rechain(change) = &mut old.command { change.build.take() } else { None };
        let mut proposal: Proposal = carry(old)?;
        if let Command::Rechain(change) = &mut proposal.command {
            change.build = build.map(Build::from_22).transpose()?;
        }
        Ok(proposal)
    }
}

impl Build {
    /// Each stripe is a run by itself. Only a view can tell which may be joined, so the builder does that later.
    fn from_22(old: v22::Build) -> Result<Arc<Build>, Undecodable> {
        let v22::Build { id, builder, stripes, summary, last, sheets, trimmed } = old;
        let (id, builder, summary, last, sheets) = carry((id, builder, summary, last, sheets))?;
        let runs = Vec::from_iter(stripes.into_iter().map(|id| Run::from(StripeId(id))));
        Ok(Arc::new(Build { id, builder, stripes: runs.len(), runs, summary, last, sheets, trimmed }))
    }
}

#[cfg(test)]
mod tests {
    use format::{decode, encode};
    use layout::Snapshot;

    use super::*;
    use crate::Receipt;

    const RULE: &str = "a released command must keep its old effect: see the top of state/upgrade.rs";

    /// A state, the entries that followed with their snapshots, proposals and receipts, and the state after them.
    type Span<'a> = (&'a [u8], Vec<(Snapshot, &'a [u8], &'a [u8])>, &'a [u8]);

    fn first_difference(replayed: &State, converted: &State) -> String {
        let [replayed, converted] = [replayed, converted].map(|state| format!("{state:#?}"));
        let same = replayed.lines().zip(converted.lines()).take_while(|(a, b)| a == b).count();
        let around =
            |text: &str| Vec::from_iter(text.lines().skip(same.saturating_sub(8)).take(16)).join("\n");
        format!("replayed:\n{}\nconverted:\n{}", around(&replayed), around(&converted))
    }

    /// As a checkpoint has it. Some records are stored only in its parts.
    fn in_parts(state: &State) -> Vec<u8> {
        let (state, parts) = state.clone().split();
        encode(&(state, Vec::from_iter(parts)))
    }

    /// Applies a release's logs, given how to read its states, its proposals and its receipts.
    fn replay(
        logs: &[u8],
        read_state: fn(&[u8]) -> Result<State, Undecodable>,
        read_proposals: fn(&[u8]) -> Result<Vec<Proposal>, Undecodable>,
        read_receipts: fn(&[u8]) -> Result<Vec<Receipt>, Undecodable>,
    ) -> Result<usize, Undecodable> {
        let logs = zstd::decode_all(logs).unwrap();
        let spans: Vec<Span> = decode(&logs)?;
        for (before, entries, after) in &spans {
            let mut state = read_state(before)?;
            for &(snapshot, proposals, receipts) in entries {
                let (proposals, receipts) = (read_proposals(proposals)?, read_receipts(receipts)?);
                assert_eq!(state.apply(snapshot, proposals.clone()), receipts, "{RULE}\n{proposals:?}");
                state.take_changes();
            }
            let after = read_state(after)?;
            assert!(in_parts(&state) == in_parts(&after), "{RULE}\n{}", first_difference(&state, &after));
        }
        Ok(spans.len())
    }

    #[test]
    fn a_log_of_version_22_gives_its_old_receipts_and_state_from_any_checkpoint() {
        let spans = replay(
            include_bytes!("../../../../tests/golden/f03f0682/catalog-logs.zst"),
            |state| State::from_22(decode(state)?),
            |proposals| decode::<Vec<_>>(proposals)?.into_iter().map(Proposal::from_22).collect(),
            |receipts| carry(decode::<Vec<(u64, Option<v22::Outcome>)>>(receipts)?),
        );
        assert_eq!(spans.unwrap(), 100);
    }

    #[test]
    fn a_log_of_version_23_gives_its_old_receipts_and_state_while_the_floor_is_2() {
        let spans = replay(
            include_bytes!("../../../../tests/golden/5a180357/catalog-logs.zst"),
            |state| decode(state),
            |proposals| decode(proposals),
            |receipts| decode(receipts),
        );
        assert_eq!(spans.unwrap(), 150);
    }

    #[test]
    fn a_log_of_version_23_gives_its_old_receipts_and_state_up_to_a_floor_of_3() {
        let spans = replay(
            include_bytes!("../../../../tests/golden/80fad5c5/catalog-logs.zst"),
            |state| decode(state),
            |proposals| decode(proposals),
            |receipts| decode(receipts),
        );
        assert_eq!(spans.unwrap(), 180);
    }

    #[test]
    fn a_log_of_version_23_gives_its_old_receipts_and_state_up_to_a_floor_of_4() {
        let whole = |bytes: &[u8]| {
            let (mut state, parts): (State, Vec<crate::Part>) = decode(bytes)?;
            parts.into_iter().for_each(|part| state.put_back(part, None));
            Ok(state)
        };
        let spans = replay(
            include_bytes!("../../../../tests/golden/b1d9199f/catalog-logs.zst"),
            whole,
            |proposals| decode(proposals),
            |receipts| decode(receipts),
        );
        assert_eq!(spans.unwrap(), 180);
    }
}
