mod counts;
mod exporters;
mod headers;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::record::{Content, Flow, Message};

const EXPORTED: u32 = 1_800_000_000;
const MESSAGES: [&str; 3] = [
    r#"<165>1 2027-01-04T09:15:00.25+01:00 sw17 lldpd 42 UP [port n="3"] link is up"#,
    "<11>Feb 29 09:15:00 sw17 sshd[7]: héllo\n",
    "<189>12: *Mar  1 00:00:09: %LINK-3-UPDOWN",
];

fn arrival(port: u16) -> Arrival {
    let (time, elapsed, declared) = Default::default();
    Arrival { sender: ([192, 0, 2, 1], port).into(), time, elapsed, declared }
}

fn shorts(numbers: &[u16]) -> Vec<u8> {
    numbers.iter().flat_map(|number| number.to_be_bytes()).collect()
}

fn words(numbers: &[u32]) -> Vec<u8> {
    numbers.iter().flat_map(|number| number.to_be_bytes()).collect()
}

fn set(id: u16, content: Vec<u8>) -> Vec<u8> {
    [shorts(&[id, content.len() as u16 + 4]), content].concat()
}

/// A template of a source address, bytes, a rate of sampling, and the uptimes at a flow's start and end.
fn template(set_id: u16) -> Vec<u8> {
    set(set_id, shorts(&[256, 5, 8, 4, 1, 4, 34, 4, 22, 4, 21, 4]))
}

/// The uptime has wrapped between the flow's end and its export.
fn data() -> Vec<u8> {
    set(256, words(&[0x0a00_0001, 1500, 100, u32::MAX - 2999, u32::MAX - 999]))
}

fn v9(sets: &[Vec<u8>]) -> Vec<u8> {
    [shorts(&[9, sets.len() as u16]), words(&[1000, EXPORTED, 0, 7]), sets.concat()].concat()
}

fn ipfix(sets: &[Vec<u8>]) -> Vec<u8> {
    [shorts(&[10, sets.concat().len() as u16 + 16]), words(&[EXPORTED, 0, 7]), sets.concat()].concat()
}

fn v5() -> Vec<u8> {
    [shorts(&[5, 1]), words(&[1000, EXPORTED, 0, 0, 100]), vec![1; 48]].concat()
}

fn tagged(tag: u32, content: Vec<u8>) -> Vec<u8> {
    [words(&[tag, content.len() as u32]), content].concat()
}

/// One sample of one record, taken at one in 100 on its way from interface 3 to several others.
fn sflow(record: Vec<u8>) -> Vec<u8> {
    let sample = [words(&[1, 3, 100, 100, 0, 3, 1 << 31 | 2, 1]), record].concat();
    [words(&[5, 1, 0xc000_0201, 0, 1, 1000, 1]), tagged(1, sample)].concat()
}

fn sampled_udp() -> Vec<u8> {
    let ip = words(&[0x4500_05dc, 0, 0x4011_0000, 0x0a00_0001, 0x0a00_0002, 1234 << 16 | 53, 1480 << 16]);
    tagged(1, [words(&[11, 1500, 0, ip.len() as u32]), ip].concat())
}

/// A flow's bytes, or why it has none.
fn counted(parsed: Parsed) -> Result<i64, Loss> {
    let Content::Flow(flow) = parsed?.content else { panic!("it is a flow") };
    flow.bytes.ok_or_else(|| flow.loss.expect("it has a reason"))
}

fn only(mut parsed: Vec<Parsed>) -> Parsed {
    assert_eq!(parsed.len(), 1, "{parsed:?}");
    parsed.remove(0)
}

#[test]
fn a_message_keeps_its_own_time_only_if_that_names_a_zone() {
    let parse = |text: &str| only(Parser::Syslog.parse(text.as_bytes(), arrival(1)));
    let [new, old, odd] = MESSAGES.map(|text| parse(text).unwrap());
    let times = [Time::from_micros(1_799_050_500_250_000).unwrap(), Time::default(), Time::default()];
    assert_eq!([new.time, old.time, odd.time], times);
    let message = Message {
        facility: "local7".into(),
        severity: "notice".into(),
        message: MESSAGES[2][5..].into(),
        ..Default::default()
    };
    assert_eq!(odd.content, Content::Message(message));
    assert!(
        matches!(old.content, Content::Message(old) if old.message == "héllo" && old.pid == Some("7".into()))
    );
    for text in ["", " \n", "\0\t\0\u{1}", "<192>\u{16}\u{3}"] {
        assert_eq!(parse(text), Err(Loss::Malformed));
    }
}

#[test]
fn a_template_serves_only_the_exporter_that_sent_it() {
    let mut parser = Parser::new(Protocol::Netflow);
    assert_eq!(only(parser.parse(&v9(&[data()]), arrival(1))), Err(Loss::NoTemplate));
    assert_eq!(parser.parse(&v9(&[template(0)]), arrival(1)), []);
    let record = only(parser.parse(&v9(&[data()]), arrival(1))).unwrap();
    let (src_ip, bytes) = (Some([10, 0, 0, 1].into()), Some(150_000));
    let (reported_bytes, meanings) = (Some(1500), [Some(crate::count::Meaning::Delta), None]);
    let started = Time::from_micros(i128::from(EXPORTED - 4) * 1_000_000);
    let flow = Flow {
        src_ip,
        bytes,
        sampling: 100,
        duration_ms: Some(2000),
        started,
        reported_bytes,
        meanings,
        ..Default::default()
    };
    assert_eq!(record.content, Content::Flow(flow));
    assert_eq!(Some(record.time), Time::from_micros(i128::from(EXPORTED - 2) * 1_000_000));
    for host in 2..=255 {
        let stranger = Arrival { sender: ([192, 0, 2, host], 1).into(), ..arrival(1) };
        assert_eq!(only(parser.parse(&v9(&[data()]), stranger)), Err(Loss::NoTemplate));
    }
    assert_eq!(parser.parse(&ipfix(&[template(2)]), arrival(1)), []);
    assert_eq!(only(parser.parse(&ipfix(&[data()]), arrival(2))), Err(Loss::NoTemplate));
}

#[test]
fn a_datagram_that_is_cut_short_is_counted() {
    for whole in [v9(&[template(0), data()]), ipfix(&[template(2), data()])] {
        assert!(only(Parser::new(Protocol::Netflow).parse(&whole, arrival(1))).is_ok());
        let parsed = Parser::new(Protocol::Netflow).parse(&whole[..whole.len() - 4], arrival(1));
        assert_eq!(parsed, [Err(Loss::Malformed)]);
    }
}

#[test]
fn a_template_that_is_refused_beside_a_sound_one_still_ends_its_predecessor() {
    for (message, set_id) in [(v9 as fn(&[Vec<u8>]) -> Vec<u8>, 0), (ipfix, 2)] {
        let mut parser = Parser::new(Protocol::Netflow);
        let mut parse = |sets: &[Vec<u8>]| parser.parse(&message(sets), arrival(1));
        assert!(only(parse(&[template(set_id), data()])).is_ok());
        let both = set(set_id, shorts(&[256, 1, 1, 0, 257, 1, 1, 4]));
        let parsed = parse(&[both, data(), set(257, words(&[1500]))]);
        assert!(matches!(parsed[..], [Err(Loss::Malformed), Err(Loss::NoTemplate), Ok(_)]), "{parsed:?}");
    }
}

#[test]
fn each_sampler_has_its_own_rate() {
    let options = set(3, shorts(&[300, 2, 1, 302, 4, 311, 8]));
    let rate =
        |sampler, probability: f64| set(300, [words(&[sampler]), probability.to_be_bytes().into()].concat());
    let flows = [set(2, shorts(&[256, 2, 302, 4, 1, 4])), set(256, words(&[1, 7, 2, 7, 3, 7]))].concat();
    let parsed = Parser::new(Protocol::Netflow)
        .parse(&ipfix(&[options, rate(1, 0.001), rate(2, 0.5), flows]), arrival(1));
    let bytes = Vec::from_iter(parsed.into_iter().map(counted));
    assert_eq!(bytes, [Ok(7000), Ok(14), Err(Loss::NoRate)]);
}

#[test]
fn a_sample_that_cannot_be_read_takes_no_others_with_it() {
    let (sound, short_counters) = (sflow(sampled_udp()), tagged(2, words(&[1, 3, 1, 1, 4, 0])));
    let (header, sample) = (&sound[..24], &sound[28..]);
    let odd = sflow(tagged(1, words(&[999, 1500, 0, 0])));
    let datagram = [header, &words(&[4]), sample, &short_counters, &odd[28..], sample].concat();
    assert!(matches!(
        Parser::new(Protocol::Sflow).parse(&datagram, arrival(1))[..],
        [Ok(_), Err(Loss::Malformed), Ok(_)]
    ));
}

#[test]
fn whole_samples_are_read_whatever_follows_them() {
    let sound = sflow(sampled_udp());
    let (header, sample) = (&sound[..24], &sound[28..]);
    let outcomes = |count, rest: &[u8]| {
        let datagram = [header, &words(&[count]), sample, rest].concat();
        Vec::from_iter(Parser::new(Protocol::Sflow).parse(&datagram, arrival(1)).into_iter().map(Result::err))
    };
    for padding in [&[0; 20][..], &[0; 1], &[0xa5; 7], &[0xff; 64]] {
        assert_eq!(outcomes(1, padding), [None]);
    }
    assert_eq!(outcomes(2, &sample[..40]), [None, Some(Loss::Malformed)]);
    assert_eq!(outcomes(1, sample), [None, Some(Loss::Malformed)]);
}

#[test]
fn templates_are_bounded_by_their_bytes_and_those_in_use_stay() {
    let mut parser = Parser::new(Protocol::Netflow);
    let mut send = |set| parser.parse(&ipfix(&[set]), arrival(1));
    let wide = |number| set(2, shorts(&[vec![number, 250], [1, 4].repeat(250)].concat()));
    let data = |number| set(number, words(&[7; 250]));
    for number in 256..1000 {
        assert_eq!(send(wide(number)), []);
        assert_ne!(only(send(data(256))), Err(Loss::NoTemplate));
    }
    let kept = Vec::from_iter((257..1000).filter(|&it| only(send(data(it))) != Err(Loss::NoTemplate)));
    assert_eq!(kept, Vec::from_iter(875..1000));
}

#[test]
fn zeros_after_a_flow_are_no_flow() {
    let padded = set(256, [&data()[4..], &[0; 40]].concat());
    assert!(only(Parser::new(Protocol::Netflow).parse(&v9(&[template(0), padded]), arrival(1))).is_ok());
}

#[test]
fn a_record_that_cannot_be_read_leaves_the_rest_of_its_sample() {
    let mut datagram = sflow([tagged(1003, words(&[1])), sampled_udp()].concat());
    datagram[67] = 2;
    let parse = |datagram: &[u8]| only(Parser::new(Protocol::Sflow).parse(datagram, arrival(1))).unwrap();
    assert_eq!(parse(&datagram), parse(&sflow(sampled_udp())));
}

#[test]
fn every_part_of_a_message_is_kept_as_it_was_sent() {
    for (text, expected) in [
        ("Jan  4 09:15:00 host app[007]: - 5", (Some("007"), None, "- 5")),
        ("Jan  4 09:15:00 host app- text", (None, None, "text")),
        ("1 - host app 007 - - -5", (Some("007"), None, "-5")),
        ("1 - host app - - -5", (None, None, "-5")),
        ("1 - host app - - -", (None, None, "")),
        (r#"1 - host app - - [a b="c"][d] text"#, (None, Some(r#"[a b="c"][d]"#), "text")),
        (r#"1 - host app - - [a b="c"][d e] text"#, (None, None, r#"[a b="c"][d e] text"#)),
    ] {
        let record = only(Parser::Syslog.parse(format!("<13>{text}").as_bytes(), arrival(1))).unwrap();
        let Content::Message(got) = record.content else { panic!("it is a message") };
        assert_eq!((got.pid.as_deref(), got.data.as_deref(), &*got.message), expected);
    }
}

#[test]
fn a_sampled_packet_stands_for_all_that_were_not() {
    let record = only(Parser::new(Protocol::Sflow).parse(&sflow(sampled_udp()), arrival(1))).unwrap();
    let Content::Flow(flow) = record.content else { panic!("it is a flow") };
    assert_eq!((flow.bytes, flow.packets, flow.dst_port), (Some(150_000), Some(100), Some(53)));
    assert_eq!((flow.in_interface, flow.out_interface), (Some(3), None));
}

#[test]
fn the_deepest_nest_of_records_fits_the_stack() {
    let nest =
        |depth| (0..depth).fold(sampled_udp(), |inner, _| tagged(1016, [words(&[1, 1]), inner].concat()));
    let parse = move || {
        [560, 4000]
            .map(|depth| only(Parser::new(Protocol::Sflow).parse(&sflow(nest(depth)), arrival(1))).is_ok())
    };
    let parsing = std::thread::Builder::new().stack_size(crate::STACK_BYTES).spawn(parse);
    assert_eq!(parsing.unwrap().join().unwrap(), [true, false]);
}

/// One of the samples, with some bytes changed, inserted or removed.
fn damaged(samples: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![any::<u8>(), 0..12u8, Just(255)];
    let edits = vec((any::<prop::sample::Index>(), 0..8, byte), 0..6);
    (prop::sample::select(samples), edits).prop_map(|(mut bytes, edits)| {
        for (at, kind, byte) in edits {
            let at = at.index(bytes.len());
            match kind {
                0 => bytes.insert(at, byte),
                1 => _ = bytes.remove(at),
                _ => bytes[at] = byte,
            }
        }
        bytes
    })
}

/// Any fields of any lengths, as a template or as one of options, and bytes to be read by it.
fn any_template() -> impl Strategy<Value = Vec<u8>> {
    let field =
        (prop_oneof![0..60u16, 150..161u16, 298..326u16, any::<u16>()], prop_oneof![0..18u16, Just(65535)]);
    (vec(field, 1..12), vec(any::<u8>(), 0..200), 0..4u16).prop_map(|(fields, data, set_id)| {
        let count = fields.len() as u16;
        let head = [vec![256, count], vec![256, 4, 4 * count - 4], vec![256, count], vec![256, count, 1]];
        let fields = fields.into_iter().flat_map(<[u16; 2]>::from).collect();
        let sets =
            [set(set_id, shorts(&[head[usize::from(set_id)].clone(), fields].concat())), set(256, data)];
        if set_id < 2 { v9(&sets) } else { ipfix(&sets) }
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn no_bytes_make_the_syslog_parser_panic(bytes in damaged(headers::samples())) {
        prop_assert_eq!(Parser::Syslog.parse(&bytes, arrival(1)).len(), 1);
    }

    #[test]
    fn no_datagrams_make_the_netflow_parser_panic_or_touch_another_exporter(
        datagrams in vec(
            prop_oneof![damaged(vec![v9(&[template(0), data()]), ipfix(&[template(2), data()]), v5()]), any_template()],
            1..5,
        )
    ) {
        let mut parser = Parser::new(Protocol::Netflow);
        let before = parser.parse(&v9(&[template(0), data()]), arrival(2));
        for bytes in datagrams {
            prop_assert!(parser.parse(&bytes, arrival(1)).len() <= bytes.len());
        }
        prop_assert_eq!(parser.parse(&v9(&[data()]), arrival(2)), before);
    }

    #[test]
    fn no_bytes_make_the_sflow_parser_panic(
        bytes in prop_oneof![
            damaged(vec![sflow(sampled_udp())]),
            (prop_oneof![1..5u32, 1001..1050u32, 2100..2210u32], vec(prop_oneof![0..9u32, any::<u32>()], 0..30))
                .prop_map(|(tag, content)| sflow(tagged(tag, words(&content)))),
        ]
    ) {
        let parsed = Parser::new(Protocol::Sflow).parse(&bytes, arrival(1));
        // A damaged header can turn one sample's bytes into several, none of which can be read.
        prop_assert!(parsed.iter().filter(|it| **it != Err(Loss::Malformed)).count() <= 1);
    }
}
