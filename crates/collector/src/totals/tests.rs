use super::*;

/// A report that arrives at this second of the listener's, of a flow that is so many seconds old.
fn report(key: u64, second: u32, age: u32, bytes: u64) -> Running {
    Running {
        key,
        report: Report { totals: [bytes, 0], end: None, sent: second, goes_on: None, variant: [0; 3] },
        variant: 0,
        duration: None,
        heard_for: None,
        returned: None,
        position: Position::default(),
        is_total: [true, false],
        start: Start::InKey,
        age: Some(i128::from(age) * 1_000_000),
        arrived: Duration::from_secs(second.into()),
        rate: Rate::UNSAMPLED,
    }
}

fn bytes(totals: &mut Totals, running: Running) -> Option<u64> {
    totals.increase(&running).map(|[bytes, _]| bytes)
}

/// Flow 0 at second 10, and then so many others that it is forgotten.
fn crowded() -> Totals {
    let mut totals = Totals::default();
    for key in 0..2 * FLOWS as u64 + 100 {
        let second = if key <= FLOWS as u64 { 10 } else { 40 };
        assert_eq!(bytes(&mut totals, report(key, second, 5, 1000)), Some(1000));
    }
    totals.take_change();
    totals
}

#[test]
fn the_next_report_of_a_forgotten_flow_is_a_baseline_and_a_younger_flow_counts_in_full() {
    let mut totals = crowded();
    assert_eq!(bytes(&mut totals, report(0, 70, 65, 2000)), None);
    assert_eq!(bytes(&mut totals, report(u64::MAX, 70, 50, 2000)), Some(2000));
    assert_eq!(bytes(&mut totals, report(2 * FLOWS as u64, 100, 65, 1200)), Some(200));
    assert_eq!(bytes(&mut totals, report(0, 130, 125, 2500)), Some(500));
}

#[test]
fn changes_give_the_totals_back_only_if_they_end_with_the_committed_append() {
    let mut totals = crowded();
    let mut changes = Vec::from_iter(totals.as_changes().chain([Change::Committed(7)]));
    (0..FLOWS as u64).for_each(|key| _ = totals.increase(&report(key, 70, 65, 2000)));
    changes.extend([totals.take_change(), Change::Committed(8)]);
    let saved = Vec::from_iter(changes.iter().map(format::encode));
    let replay = |lost: usize, sequence| {
        Totals::replay(saved[..saved.len() - lost].iter().map(|it| format::decode(it).unwrap()), sequence)
    };
    assert!(replay(0, 8) == Some(Totals { started: totals.now, ..totals }));
    assert!(replay(2, 7).is_some());
    assert!(
        [replay(0, 7), replay(0, 9), replay(1, 8), replay(1, 7), replay(2, 8)].iter().all(Option::is_none)
    );
}

#[test]
fn totals_without_a_fixed_start_are_told_apart_or_left_out() {
    let second_of = |start, goes_on| {
        let (mut totals, mut first) = (Totals::default(), report(1, 60, 60, 1000));
        first.report.goes_on = goes_on;
        totals.increase(&first);
        bytes(&mut totals, Running { start, ..report(1, 120, 0, 3000) })
    };
    assert_eq!(second_of(Start::About(0), None), Some(2000));
    assert_eq!(second_of(Start::About(90_000_000), None), Some(3000));
    assert_eq!(second_of(Start::Unknown, Some(true)), Some(2000));
    assert_eq!(second_of(Start::Unknown, Some(false)), Some(3000));
    assert_eq!(second_of(Start::Unknown, None), None);
}

#[test]
fn the_saved_totals_keep_their_shape() {
    format::shape::check(log::KIND);
    format::shape::check(format::Kind::<Change>::first("change-of-totals", log::KIND.version));
}
