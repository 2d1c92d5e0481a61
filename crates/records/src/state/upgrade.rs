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
//! field whose converted value means the old effect. The test below replays logs that version 22's own code applied.
//!
//! [`carry`] converts by name, so a new field needs only `#[serde(default)]`. For any other change, take the old value
//! apart here, build the changed parts, and carry the rest.

use format::{Undecodable, carry, v22};

use super::State;
use crate::Proposal;

impl State {
    pub fn from_22(old: v22::State) -> Result<State, Undecodable> {
        carry(old)
    }
}

impl Proposal {
    pub fn from_22(old: v22::Proposal) -> Result<Proposal, Undecodable> {
        carry(old)
    }
}

#[cfg(test)]
mod tests {
    use format::{decode, encode};
    use layout::Snapshot;

    use super::*;
    use crate::Receipt;

    const RULE: &str = "a command of version 22 must keep its old effect: see the top of state/upgrade.rs";

    /// A state, the entries that followed with their snapshots, proposals and receipts, and the state after them.
    type Span<'a> = (&'a [u8], Vec<(Snapshot, &'a [u8], &'a [u8])>, &'a [u8]);

    fn first_difference(replayed: &State, converted: &State) -> String {
        let [replayed, converted] = [replayed, converted].map(|state| format!("{state:#?}"));
        let same = replayed.lines().zip(converted.lines()).take_while(|(a, b)| a == b).count();
        let around =
            |text: &str| Vec::from_iter(text.lines().skip(same.saturating_sub(8)).take(16)).join("\n");
        format!("replayed:\n{}\nconverted:\n{}", around(&replayed), around(&converted))
    }

    #[test]
    fn a_log_of_version_22_gives_its_old_receipts_and_state_from_any_checkpoint() -> Result<(), Undecodable> {
        let logs = include_bytes!("../../../../tests/golden/f03f0682/catalog-logs.zst");
        let logs = zstd::decode_all(&logs[..]).unwrap();
        let spans: Vec<Span> = decode(&logs)?;
        assert_eq!(spans.len(), 100);
        for (before, entries, after) in spans {
            let mut state = State::from_22(decode(before)?)?;
            for (snapshot, proposals, receipts) in entries {
                let proposals = decode::<Vec<_>>(proposals)?.into_iter().map(Proposal::from_22);
                let proposals = proposals.collect::<Result<Vec<_>, _>>()?;
                let receipts: Vec<Receipt> = carry(decode::<Vec<(u64, Option<v22::Outcome>)>>(receipts)?)?;
                assert_eq!(state.apply(snapshot, proposals.clone()), receipts, "{RULE}\n{proposals:?}");
                state.take_changes();
            }
            let after = State::from_22(decode(after)?)?;
            assert!(encode(&state) == encode(&after), "{RULE}\n{}", first_difference(&state, &after));
        }
        Ok(())
    }
}
