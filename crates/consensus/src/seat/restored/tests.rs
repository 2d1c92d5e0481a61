use layout::log::ClusterId;

use super::*;
use crate::raft::LeaderId;
use crate::raft::ids::entry_id;
use crate::raft::votes::abstention;
use crate::seat::survey::Standing;
use crate::{GAP, LogId, VOTERS};

const RESTORED: Incarnation = Incarnation(4 * GAP);

/// A log's last term and index, all committed.
type End = Option<(u64, u64)>;
const EMPTY: End = None;
/// A `recover` since the backup.
const UNDONE: End = Some((2 * GAP, 2 * GAP + 9));

fn earlier(index: u64) -> End {
    (index > 0).then_some((1, index))
}

fn since(index: u64) -> End {
    Some((RESTORED.first_term() + 1, index))
}

/// The unlisted voters are silent.
fn heard(ends: impl IntoIterator<Item = End>) -> Heard {
    let ledger = |(term, index)| {
        let last = LogId::new(LeaderId { term, node_id: 0 }, index);
        Ledger {
            vote: abstention(term, PeerId(0)),
            last,
            committed: last,
            reached: entry_id(last, Default::default()),
            mark: None,
            voters: vec![(0..VOTERS as u32).map(PeerId).collect()],
            damaged: false,
        }
    };
    let standing = |end: End| Standing {
        domain: String::new(),
        roster: None,
        ledger: end.map(ledger),
        leads: false,
        alarm: None,
        moved: vec![],
    };
    (0..).map(PeerId).zip(ends.into_iter().map(standing)).collect()
}

fn present(heard: Heard) -> Present {
    Present::of(RESTORED, heard, &BTreeSet::new())
}

/// Where the log ends that the voters go on from.
fn started(ends: impl IntoIterator<Item = End>) -> Result<u64, Doubt> {
    Ok(present(heard(ends)).surely_best()?.1.last.index)
}

/// Where the logs end that `recover` may take.
fn recovered(heard: Heard) -> BTreeSet<u64> {
    let Present { heard: present, passed_over, .. } = present(heard.clone());
    let last = best(&present).unwrap().1.last;
    let sources = crate::seat::survey::holders(&present, last).filter(|it| !passed_over.contains(it));
    sources.map(|peer| heard[&peer].ledger.as_ref().unwrap().last.index).collect()
}

#[test]
fn it_keeps_what_nine_had_and_nothing_that_only_four_have() {
    assert_eq!(started([9, 9, 9, 9, 5, 5, 5, 5, 5, 4, 4, 4, 4].map(earlier)), Ok(5));
    assert_eq!(started([0, 0, 0, 0, 6, 5, 5, 5, 5, 4, 4, 4, 4].map(earlier)), Ok(5));
    assert_eq!(started([0, 9, 5, 5, 5, 5, 5, 4, 4, 4, 4].map(earlier)), Ok(5));
}

#[test]
fn it_waits_if_a_commit_may_be_in_under_five_of_the_logs() {
    assert_eq!(
        started([0, 0, 0, 0, 5, 5, 5, 5, 4, 4, 4, 4].map(earlier)),
        Err(Doubt::TooManyLost { silent: 1, empty: 4 })
    );
    assert_eq!(started([0, 0, 0, 0, 5, 5, 5, 5, 5, 4, 4, 4].map(earlier)), Ok(5));
}

/// Every mix of voters that have a commit since the restore, a copy, an abandoned log, no log, or are silent.
#[test]
fn a_commit_since_the_restore_is_kept_and_no_abandoned_log_is_taken() {
    let counts = || 0..=VOTERS;
    for (sound, copies) in counts().flat_map(|sound| counts().map(move |copies| (sound, copies))) {
        for (abandoned, empty) in (0..=LOSSES).flat_map(|it| counts().map(move |empty| (it, empty))) {
            let Some(silent) = VOTERS.checked_sub(sound + copies + abandoned + empty) else { continue };
            let kinds = [(UNDONE, abandoned), (since(7), sound), (earlier(5), copies), (EMPTY, empty)];
            let ends = Vec::from_iter(kinds.into_iter().flat_map(|(end, count)| vec![end; count]));
            let wanted = match (sound, copies) {
                (1.., _) if copies + abandoned < FEWEST_VOTERS => 7,
                (0, 1..) => 5,
                _ => continue,
            };
            assert_eq!(recovered(heard(ends.clone())), [wanted].into(), "{ends:?}");
            match started(ends.clone()) {
                Ok(end) => assert_eq!(end, wanted, "{ends:?}"),
                Err(_) => assert!(silent + empty > LOSSES, "{ends:?}"),
            }
        }
    }
}

#[test]
fn nine_copies_outvote_a_log_that_a_second_restore_with_the_same_number_left() {
    assert_eq!(started([since(7)].into_iter().chain([earlier(5); 9])), Ok(5));
    assert_eq!(started([since(7)].into_iter().chain([earlier(5); 8])), Ok(7));
}

#[test]
fn under_five_logs_from_before_the_restore_prove_nothing() {
    assert_eq!([4, 5].map(|logs| present(heard(vec![UNDONE; logs])).is_unproven), [true, false]);
    assert!(!present(heard([since(7)])).is_unproven);

    // The only voter of an interrupted recovery.
    let mut alone = heard([UNDONE]);
    alone.values_mut().flat_map(|it| &mut it.ledger).for_each(|log| log.voters = vec![[PeerId(0)].into()]);
    assert_eq!(present(alone).surely_best().err(), Some(Doubt::TooFewCopies));
}

#[test]
fn a_roster_that_nine_of_its_voters_lack_is_not_of_the_copies() {
    let (voters, (members, former)) = ((0..VOTERS as u32).map(PeerId).collect(), Default::default());
    let roster = Roster { cluster: ClusterId(1), index: 2 * GAP, voters, members, former };
    let is_abandoned = |empty| {
        is_not_of_the_copies(
            RESTORED,
            &roster,
            &heard([vec![UNDONE; 4], vec![earlier(5)], vec![EMPTY; empty]].concat()),
        )
    };
    assert_eq!([7, 8].map(is_abandoned), [false, true]);
}

#[test]
fn a_log_of_a_restore_by_version_4_counts_if_its_peer_has_served() {
    let heard = heard([UNDONE, earlier(7)].into_iter().chain([earlier(5); 11]));
    assert_eq!(Present::of(RESTORED, heard, &[PeerId(1)].into()).surely_best().unwrap().1.last.index, 7);
}

#[test]
fn a_fact_needs_one_peer_that_has_served_or_five_others() {
    let told = |fact, peers: std::ops::Range<u32>| peers.map(move |peer| (PeerId(peer), fact));
    let told =
        told("four", 1..5).chain(told("four", 1..5)).chain(told("five", 1..6)).chain(told("one", 0..1));
    assert_eq!(believed(told, &[PeerId(0)].into()), ["five", "one"].into());
}
