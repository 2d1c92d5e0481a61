//! Which stripes wait for a rollup, and when one that passes over some is given up.

use super::*;
use crate::{Build, BuildId, RollupId, Run};

/// So many sealed stripes, of which the older half are folded, and a rollup that has none of them yet.
fn waiting(stripes: usize) -> (Script, RollupId, Vec<StripeId>) {
    let mut script = Script::small(14);
    let (table, home) = (script.table, script.home().id);
    for _ in 0..stripes {
        script.append(home, 100, None);
        script.report(script.stripe().id, home, 0..14);
    }
    script.followed.fold(stripes / 2).into_iter().for_each(|command| _ = script.run(command));
    script.run(Command::CreateRollup { table, name: "r".into(), definition: Vec::new(), is_default: false });
    let rollup = script.followed.rollups().next().unwrap().id;
    let ids = script.followed.stripes(table).map(|stripe| stripe.id).collect();
    (script, rollup, ids)
}

impl Script {
    fn build(&mut self, rollup: RollupId, ids: &[StripeId]) {
        let (runs, end) = (ids.iter().copied().map(Run::from).collect(), self.followed.chain(rollup).len());
        let (id, builder, (summary, last, sheets)) = (BuildId(self.ids), PeerId(0), Default::default());
        let build = Build { id, builder, runs, stripes: ids.len(), summary, last, sheets, trimmed: false };
        let change = self.followed.rechain(self.home().id, rollup, end..end, Some(build));
        assert_eq!(self.run(Command::Rechain(change)), Outcome::Done);
    }

    fn pass_over(&mut self, rollup: RollupId, stripe: StripeId) -> Outcome {
        self.run(Command::PassOver { rollup, stripe, why: "garbage".into() })
    }

    /// The stripes that wait, how many were passed over, and whether the rollup is abandoned.
    fn rolling(&self) -> (Vec<StripeId>, usize, bool) {
        let (view, rollup) = (&self.followed, self.followed.rollups().next().unwrap());
        (
            view.unrolled(rollup).map(|it| it.id).collect(),
            view.passed_over(rollup),
            rollup.abandoned.is_some(),
        )
    }
}

#[test]
fn the_newest_stripes_come_first_and_those_passed_over_wait_again_only_after_a_fresh_start() {
    let (mut script, rollup, ids) = waiting(12);
    let newest_first = Vec::from_iter(ids.iter().rev().copied());
    assert_eq!((script.followed.folded_stripes(), script.rolling()), (6, (newest_first.clone(), 0, false)));
    [11, 10, 2].into_iter().for_each(|place| assert_eq!(script.pass_over(rollup, ids[place]), Outcome::Done));
    assert_eq!(script.pass_over(rollup, ids[10]), Outcome::Refused(Refusal::Outdated));
    script.build(rollup, &ids[3..10]);
    assert_eq!(script.rolling(), (vec![ids[1], ids[0]], 3, false));

    script.run(Command::Rechain(script.followed.rechain(script.home().id, rollup, 0..1, None)));
    assert_eq!(script.rolling(), (newest_first, 0, false));
    script.pass_over(rollup, ids[0]);
    script.run(Command::DropRollup { rollup });
    assert!(script.followed.holdings.chains.is_empty());
}

#[test]
fn a_rollup_is_abandoned_once_all_is_tried_if_it_holds_no_more_than_it_has_passed_over() {
    for (held, is_abandoned) in [(0, true), (3, true), (4, false)] {
        let (mut script, rollup, ids) = waiting(6);
        ids[..held].chunks(1).for_each(|ids| script.build(rollup, ids));
        for &stripe in &ids[held..] {
            assert!(!script.rolling().2);
            script.pass_over(rollup, stripe);
        }
        assert_eq!(script.rolling(), (Vec::new(), 6 - held, is_abandoned));
    }
}
