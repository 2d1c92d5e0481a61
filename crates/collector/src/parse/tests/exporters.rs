//! What a listener remembers of its exporters, over hours, restarts and more exporters than fit.

use super::*;
use crate::saved;

const MINUTE: Duration = Duration::from_secs(60);

/// A listener's parser, and the sender and time of what comes next.
pub struct Session(pub Exporters, pub Arrival);

impl Session {
    pub fn new() -> Self {
        Self(Exporters::default(), arrival(1))
    }

    pub fn unsampled() -> Self {
        let mut session = Self::new();
        session.1.declared.default_sampling = crate::rate::Rate::one_in(1u8);
        session
    }

    /// Each flow's bytes.
    fn send(&mut self, datagram: Vec<u8>) -> Vec<Result<i64, Loss>> {
        self.0.parse(&datagram, self.1).into_iter().map(counted).collect()
    }

    pub fn after(&mut self, minutes: u32) -> &mut Self {
        self.1.elapsed += minutes * MINUTE;
        self
    }

    fn port(&mut self, port: u16) -> &mut Self {
        self.1.sender.set_port(port);
        self
    }

    fn router(&mut self, number: u32) -> &mut Self {
        self.1.sender.set_ip(std::net::Ipv4Addr::from_bits(10 << 24 | number).into());
        self
    }

    pub fn restart(&mut self, minutes_away: u32) -> &mut Self {
        let bytes = saved::encode_exporters(&mut self.0, 0);
        let rest;
        ((_, self.0), rest) = saved::parse(saved::EXPORTERS, &bytes).unwrap().unwrap();
        saved::restore_the_rest(&mut self.0, rest).unwrap();
        self.0.resume_after((minutes_away * MINUTE).as_micros() as u64);
        self.1.elapsed = Duration::ZERO;
        self
    }
}

/// An IPFIX template and a record by it, with four bytes for each field.
pub fn described(number: u16, scopes: Option<u16>, fields: &[(u16, u32)]) -> Vec<u8> {
    let specifiers = fields.iter().flat_map(|&(field, _)| [field, 4]);
    let template = Vec::from_iter([number, fields.len() as u16].into_iter().chain(scopes).chain(specifiers));
    let values = Vec::from_iter(fields.iter().map(|&(_, value)| value));
    [set(scopes.map_or(2, |_| 3), shorts(&template)), set(number, words(&values))].concat()
}

fn options(fields: &[(u16, u32)]) -> Vec<u8> {
    ipfix(&[described(300, Some(1), fields)])
}

/// Of seven bytes.
fn flow(fields: &[(u16, u32)]) -> Vec<u8> {
    ipfix(&[described(256, None, &[&[(1, 7)], fields].concat())])
}

fn bare_flow() -> Vec<u8> {
    ipfix(&[set(256, words(&[7]))])
}

fn one_in(packets: u32) -> Vec<u8> {
    options(&[(144, 1), (34, packets)])
}

fn with_word(at: usize, word: u32, mut message: Vec<u8>) -> Vec<u8> {
    message[at..at + 4].copy_from_slice(&word.to_be_bytes());
    message
}

fn numbered(sequence: u32, message: Vec<u8>) -> Vec<u8> {
    with_word(8, sequence, message)
}

fn under(domain: u32, message: Vec<u8>) -> Vec<u8> {
    with_word(12, domain, message)
}

#[test]
fn each_way_to_write_a_rate_is_read_or_refused() {
    for (fields, expected) in [
        (&[(305, 100)][..], Ok(700)),
        (&[(305, 100), (306, 0), (309, 1), (310, 100)], Ok(700)),
        (&[(305, 1), (306, 0)], Ok(7)),
        (&[(34, 1)], Ok(7)),
        (&[(34, 0)], Err(Loss::NoRate)),
        (&[(304, 3), (305, 1), (306, 9), (309, 1), (310, 100)], Ok(700)),
        (&[(305, 1), (306, 9), (309, 1), (310, 100)], Err(Loss::NoRate)),
        (&[(309, 100), (310, 1)], Err(Loss::NoRate)),
        (&[(309, 1)], Err(Loss::NoRate)),
        (&[(34, 100 << 24)], Err(Loss::NoRate)),
    ] {
        let mut session = Session::new();
        session.send(options(&[&[(144, 1)], fields].concat()));
        assert_eq!(session.send(flow(&[])), [expected], "in options: {fields:?}");
        assert_eq!(Session::new().send(flow(fields)), [expected], "in the flow: {fields:?}");
    }
}

#[test]
fn a_flow_is_not_given_a_rate_that_may_be_anothers() {
    for (case, announcements) in [
        ("two samplers", vec![options(&[(48, 1), (34, 10)]), options(&[(48, 2), (34, 100)])]),
        ("two other interfaces", vec![options(&[(10, 1), (34, 10)]), options(&[(10, 2), (34, 100)])]),
        ("another template", vec![options(&[(145, 257), (34, 10)])]),
        ("a table that no flow refers to", vec![under(6, options(&[(48, 1), (34, 10)]))]),
    ] {
        let mut session = Session::new();
        announcements.into_iter().for_each(|message| _ = session.send(message));
        assert_eq!(session.send(flow(&[(10, 3)])), [Err(Loss::NoRate)], "{case}");
    }
}

#[test]
fn a_source_id_with_flows_keeps_its_samplers_to_itself_unless_their_scope_is_another() {
    let mut session = Session::new();
    session.send(under(6, options(&[(48, 1), (34, 10)])));
    assert_eq!(session.send(under(6, flow(&[(48, 1)]))), [Ok(70)]);
    assert_eq!(session.send(flow(&[(48, 1)])), [Err(Loss::NoRate)]);
    session.send(under(6, options(&[(149, 7), (48, 1), (34, 100)])));
    assert_eq!(session.send(flow(&[(48, 1)])), [Ok(700)]);
    assert_eq!(session.send(under(6, flow(&[(48, 1)]))), [Ok(70)]);
}

#[test]
fn no_rate_is_presumed_however_long_none_has_come() {
    let promises =
        [[144, 4, 34, 4], [48, 4, 50, 4]].map(|it| set(3, shorts(&[&[300, 2, 1], &it[..]].concat())));
    for sets in [&promises[..0], &promises[..1], &promises[1..]] {
        for (first, names) in [(0, &[][..]), (1, &[(48, 0)]), (50, &[(48, 1)]), (5000, &[])] {
            let mut session = Session::new();
            for (number, minutes) in (first..).zip([0, 1, 11, 61, 1000]) {
                session.after(minutes).send(numbered(number, ipfix(sets)));
                assert_eq!(session.send(numbered(number, flow(names))), [Err(Loss::NoRate)]);
            }
        }
    }
}

#[test]
fn a_rate_that_is_seldom_repeated_holds_in_between() {
    let mut session = Session::new();
    for hour in 0..24 {
        if hour % 6 == 0 {
            session.send(one_in(100));
        }
        assert_eq!(session.after(60).send(flow(&[])), [Ok(700)], "hour {hour}");
    }
}

/// softflowd repeats both after so many datagrams, which may take a quiet night.
#[test]
fn a_rate_that_always_comes_with_the_templates_lasts_as_long_as_they_do() {
    let mut session = Session::new();
    let both = ipfix(&[described(300, Some(1), &[(144, 1), (34, 100)]), described(256, None, &[(1, 7)])]);
    assert_eq!([1; 2].map(|minutes| session.after(minutes).send(both.clone())[0]), [Ok(700); 2]);
    assert_eq!([70; 4].map(|minutes| session.after(minutes).send(bare_flow())[0]), [Ok(700); 4]);
}

#[test]
fn a_port_borrows_no_template_from_one_that_counts_its_own_messages() {
    let (mut session, data) = (Session::unsampled(), v9(&[set(256, words(&[7, 9]))]));
    session.port(1).send(with_word(12, 2, v9(&[set(0, shorts(&[256, 2, 1, 4, 2, 4]))])));
    assert_eq!(session.port(2).send(with_word(12, 5000, data.clone())), [Err(Loss::NoTemplate)]);
    for port in 3..300 {
        assert_eq!(session.port(port).send(with_word(12, port.into(), data.clone())), [Ok(7)]);
    }
}

#[test]
fn a_rate_lapses_only_if_it_used_to_be_repeated() {
    for (times, expected) in [(1, [Ok(700); 3]), (2, [Ok(700), Err(Loss::NoRate), Err(Loss::NoRate)])] {
        let mut session = Session::new();
        (0..times).for_each(|_| _ = session.send(one_in(100)));
        assert_eq!([70; 3].map(|minutes| session.after(minutes).send(flow(&[]))[0]), expected);
    }
}

#[test]
fn a_rate_stays_with_its_port() {
    for domain in [0, 6, 7] {
        let mut session = Session::new();
        session.send(under(domain, numbered(50, one_in(100))));
        assert_eq!(session.port(2).send(numbered(51, flow(&[]))), [Err(Loss::NoRate)]);
        assert_eq!(session.port(3).send(numbered(0, flow(&[]))), [Err(Loss::NoRate)]);
        assert_eq!(session.port(1).send(numbered(52, flow(&[]))), [Ok(700)]);
        assert_eq!(session.port(3).send(numbered(1, flow(&[]))), [Err(Loss::NoRate)]);
    }
}

#[test]
fn a_restart_also_ends_the_rate_that_came_under_another_source_id() {
    for (is_announced_again, expected) in [(false, Err(Loss::NoRate)), (true, Ok(70))] {
        let mut session = Session::new();
        session.send(under(0, one_in(100)));
        assert_eq!(session.send(numbered(90_000, flow(&[]))), [Ok(700)]);
        if is_announced_again {
            session.send(under(0, one_in(10)));
        }
        assert_eq!(session.send(flow(&[])), [expected]);
    }
}

#[test]
fn what_was_saved_is_used_unless_it_may_be_out_of_date() {
    for (minutes_away, sequence, expected) in [
        (5, 60, [Ok(700), Ok(700)]),
        (5, 3, [Err(Loss::NoTemplate), Err(Loss::NoRate)]),
        (10_000, 60, [Err(Loss::NoTemplate), Err(Loss::NoRate)]),
    ] {
        let mut session = Session::new();
        [one_in(100), one_in(100), flow(&[])].into_iter().for_each(|it| _ = session.send(numbered(50, it)));
        session.restart(minutes_away);
        assert_eq!([bare_flow(), flow(&[])].map(|it| session.send(numbered(sequence, it))[0]), expected);
    }
}

#[test]
fn a_saved_template_reads_no_set_that_it_does_not_fit() {
    let mut session = Session::new();
    session.send(flow(&[(2, 1)]));
    assert_eq!(session.restart(1).send(ipfix(&[set(256, words(&[443, 7, 1]))])), [Err(Loss::NoTemplate)]);
}

#[test]
fn a_template_expires_once_it_is_neither_sent_nor_used() {
    let mut session = Session::unsampled();
    session.send(flow(&[]));
    assert_eq!([100; 3].map(|minutes| session.after(minutes).send(bare_flow())[0]), [Ok(7); 3]);
    session.after(100).send(one_in(1));
    assert_eq!(session.after(100).send(bare_flow()), [Err(Loss::NoTemplate)]);
}

#[test]
fn a_withdrawal_is_ignored_and_a_set_may_come_before_its_template() {
    let mut session = Session::unsampled();
    assert_eq!(session.send(ipfix(&[set(256, words(&[7])), set(2, shorts(&[256, 1, 1, 4]))])), [Ok(7)]);
    assert_eq!(session.send(ipfix(&[set(2, shorts(&[256, 0, 2, 0]))])), []);
    assert_eq!(session.send(bare_flow()), [Ok(7)]);
}

#[test]
fn two_ports_of_version_9_keep_their_own_templates_and_a_third_borrows() {
    let (mut session, data) = (Session::unsampled(), v9(&[set(256, words(&[7, 9]))]));
    session.port(1).send(v9(&[set(0, shorts(&[256, 2, 1, 4, 2, 4]))]));
    session.port(2).send(v9(&[set(0, shorts(&[256, 2, 2, 4, 1, 4]))]));
    assert_eq!([1, 2, 3].map(|port| session.port(port).send(data.clone())[0]), [Ok(7), Ok(9), Ok(9)]);
}

#[test]
fn an_exporter_may_send_each_datagram_from_another_port() {
    let mut session = Session::new();
    session.1.declared.default_sampling = crate::rate::Rate::one_in(100u8);
    session.send(one_in(10));
    session.router(2).send(v9(&[template(0)]));
    for port in 2..3000 {
        assert_eq!(session.router(2).port(port).send(v9(&[data()])), [Ok(150_000)]);
        session.1.sender = arrival(port).sender;
        assert_eq!(session.send(flow(&[])), [Ok(700)]);
    }
}

#[test]
fn past_the_limit_only_newcomers_are_lost_until_others_have_fallen_silent() {
    let wide = Vec::from_iter([(1, 7)].into_iter().chain([(210, 0); 29]));
    let templates = ipfix(&[256, 257].map(|number| described(number, None, &wide)));
    let data = ipfix(&[set(256, words(&[7; 30]))]);
    let (mut session, domains) = (Session::new(), [256, 512, 768]);
    let mut announce = |router| {
        let rates = session.router(router).send(under(6, one_in(100)));
        rates.is_empty()
            && domains.iter().all(|&it| session.send(under(it, templates.clone())) == [Ok(700); 2])
    };
    let taken = (0..20_000).filter(|&router| announce(router)).count() as u32;
    assert!((10_000..20_000).contains(&taken), "{taken}");
    session.restart(1);
    for router in 0..20_000 {
        let expected = if router < taken { Ok(700) } else { Err(Loss::TooManyExporters) };
        assert_eq!(session.router(router).send(under(512, data.clone())), [expected]);
    }
    assert_eq!(session.router(0).send(under(1024, flow(&[]))), [Ok(700)], "a known router may grow");
    assert_eq!(session.after(121).router(taken).send(flow(&[(34, 1)])), [Ok(7)]);
}

#[test]
fn the_saved_exporters_keep_their_shape() {
    format::shape::check(saved::EXPORTERS);
    format::shape::check(saved::CLAIMS);
    format::shape::check(saved::RESTARTS);
    format::shape::check(saved::SEQUENCES);
}

#[test]
fn a_rate_stays_with_its_line_card_or_its_sampler_across_a_restart() {
    for part in [14, 61, 141, 143, 301, 48] {
        let mut session = Session::new();
        session.send(options(&[(part, 1), (34, 10)]));
        for _ in 0..2 {
            assert_eq!(
                [1, 2].map(|it| session.send(flow(&[(part, it)]))[0]),
                [Ok(70), Err(Loss::NoRate)],
                "{part}"
            );
            session.restart(1);
        }
        session.send(options(&[(part, 2), (34, 100)]));
        assert_eq!([1, 2].map(|it| session.send(flow(&[(part, it)]))[0]), [Ok(70), Ok(700)], "{part}");
        assert_eq!(session.restart(1).send(flow(&[])), [Err(Loss::NoRate)], "{part}");
    }
}

#[test]
fn a_file_without_claims_keeps_its_rates() {
    let mut session = Session::new();
    session.send(one_in(100));
    let bytes = saved::first_record(saved::EXPORTERS, &(0u64, &session.0));
    let ((_, mut exporters), rest) = saved::parse(saved::EXPORTERS, &bytes).unwrap().unwrap();
    saved::restore_the_rest(&mut exporters, rest).unwrap();
    exporters.resume_after(0);
    assert_eq!(Session(exporters, arrival(1)).send(flow(&[])), [Ok(700)]);
}

#[test]
fn a_restart_on_the_same_port_ends_a_rate_and_a_late_datagram_does_not() {
    let (kept, ended) = (Ok(700), Err(Loss::NoRate));
    for (case, latest, next, expected) in [
        ("far back", 90_000, [(0, 0), (1, 0)], [ended; 2]),
        ("from the upper half", 3 << 30, [(0, 60), (1, 60)], [ended; 2]),
        ("a little back, and later", 50, [(0, 60), (1, 60)], [ended; 2]),
        ("with its clock set back", 50, [(0, -9000), (1, -9000)], [ended; 2]),
        ("late", 50, [(40, -1), (51, 0)], [kept; 2]),
        ("the wrap", u32::MAX, [(0, 1), (1, 1)], [kept; 2]),
        ("one stray datagram", 90_000, [(0, 0), (90_001, 0)], [ended, kept]),
    ] {
        let mut session = Session::new();
        session.send(numbered(latest, one_in(100)));
        let sent = next.map(|(number, later)| {
            with_word(4, EXPORTED.wrapping_add_signed(later), numbered(number, flow(&[])))
        });
        assert_eq!(sent.map(|it| session.send(it)[0]), expected, "{case}");
    }
}

/// Each message's port and number. The first message has the template and the rate.
fn bytes_of_ports(messages: &[(u16, u32)]) -> Vec<Result<i64, Loss>> {
    let mut session = Session::new();
    let flow = [set(0, shorts(&[256, 1, 1, 4])), set(256, words(&[7]))].concat();
    let mut rate = [set(1, shorts(&[300, 4, 4, 1, 4, 34, 4, 0])), set(300, words(&[0, 100]))].concat();
    let send = |&(port, number): &(u16, u32)| {
        if !rate.is_empty() {
            session.port(port).send(with_word(12, number - 1, v9(&[std::mem::take(&mut rate)])));
        }
        session.port(port).send(with_word(12, number, v9(std::slice::from_ref(&flow))))[0]
    };
    messages.iter().map(send).collect()
}

#[test]
fn ports_share_no_rate_whatever_their_numbers() {
    let (own, none) = (Ok(700), Err(Loss::NoRate));
    for (case, messages, expected) in [
        ("in turn", [(1, 10), (2, 11), (1, 12), (2, 13)], [own, none, own, none]),
        ("in turn, after a loss", [(1, 10), (2, 12), (1, 13), (2, 14)], [own, none, own, none]),
        ("a port for each, and a loss", [(1, 10), (2, 11), (3, 14), (4, 15)], [own, none, none, none]),
        ("two routers with near numbers", [(1, 10), (2, 20), (1, 11), (2, 21)], [own, none, own, none]),
        ("with far numbers", [(1, 10), (2, 200), (1, 11), (2, 201)], [own, none, own, none]),
        ("with the same numbers", [(1, 10), (2, 10), (1, 11), (2, 11)], [own, none, own, none]),
    ] {
        assert_eq!(bytes_of_ports(&messages), expected, "{case}");
    }
}

#[test]
fn after_a_restart_there_is_no_rate_until_one_is_announced() {
    for every in [1, 10, 100] {
        let mut session = Session::new();
        session.after(1).send(numbered(90_000, one_in(100)));
        session.after(every).send(numbered(90_001, one_in(100)));
        for number in 0..10 {
            assert_eq!(session.after(every).send(numbered(number, flow(&[]))), [Err(Loss::NoRate)]);
        }
        session.send(numbered(10, one_in(10)));
        assert_eq!(session.send(numbered(11, flow(&[]))), [Ok(70)]);
    }
}

#[test]
fn zeros_that_pad_a_rate_do_not_end_it() {
    let mut session = Session::new();
    session.send(ipfix(&[set(3, shorts(&[300, 2, 1, 144, 4, 34, 4])), set(300, words(&[0, 100, 0, 0]))]));
    assert_eq!(session.send(flow(&[])), [Ok(700)]);
}
