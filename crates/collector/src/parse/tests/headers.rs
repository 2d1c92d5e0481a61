//! Syslog's headers, in the forms that switches and routers write.

use super::*;

/// 2027-01-06T08:00:00Z.
const SENT: i128 = 1_799_222_400_000_000;
const ARRIVED: i128 = SENT + 9_000_000;

/// A header, its host, app and process, and whether its time is kept.
#[rustfmt::skip]
const HEADERS: [(&str, [&str; 3], bool); 44] = [
    ("417: sw1: Jan  6 15:00:00 Jakarta: %PORT-5-UP: ", ["sw1", "%PORT-5-UP", ""], false),
    ("417: sw1: *Jan  6 08:00:00.250: %PORT-5-UP: ", ["sw1", "%PORT-5-UP", ""], false),
    ("417: sw1: 000123: Jan  6 2027 08:00:00 UTC: %PORT-5-UP: ", ["sw1", "%PORT-5-UP", ""], true),
    ("417: 10.0.0.1: .Jan  6 08:00:00 UTC: %PORT-5-UP: ", ["10.0.0.1", "%PORT-5-UP", ""], false),
    ("417: Jan  6 09:00:00.000 CET: %PORT-5-UP: ", ["", "%PORT-5-UP", ""], true),
    ("417: Jan  6 03:00:00 EST: %PORT-5-UP: ", ["", "%PORT-5-UP", ""], true),
    ("Jan  6 12:00:00 +04 sw1 su: ", ["sw1", "su", ""], true),
    ("Jan  6 05:00:00 -03 sw1 su[7]: ", ["sw1", "su", "7"], true),
    ("Jan  6 05:00:00 -03 su: ", ["", "su", ""], true),
    ("Jan  6 19:00:00 +11 sw1 su: ", ["sw1", "su", ""], true),
    ("Jan  6 19:00:00 +11 su[7]: ", ["", "su", "7"], true),
    ("Jan  6 18:00:00 +1000 su: ", ["", "su", ""], true),
    ("Jan  6 13:45:00 +0545 sw1 su: ", ["sw1", "su", ""], true),
    ("Jan  6 12:00:00 +04 2027 sw1 su: ", ["sw1", "su", ""], true),
    ("Jan  6 13:45:00 +0545 2027 sw1 su: ", ["sw1", "su", ""], true),
    ("Jan  6 12:00:00.000 2027 +04 sw1 su: ", ["sw1", "su", ""], true),
    ("2027-01-06T05:00:00-03 sw1 su: ", ["sw1", "su", ""], true),
    ("417: sw1: Jan  6 12:00:00.000 +04: %PORT-5-UP: ", ["sw1", "%PORT-5-UP", ""], true),
    ("nx1: 2027 Jan  6 05:00:00 -03: %PORT-5-UP: ", ["nx1", "%PORT-5-UP", ""], true),
    ("Jan  6 13:30:00 GMT+5:30 sw1 su: ", ["sw1", "su", ""], true),
    ("Jan  6 18:30:00 ACDT sw1 su: ", ["sw1", "su", ""], true),
    ("417: sw1: 1w2d: %PORT-5-UP: ", ["sw1", "%PORT-5-UP", ""], false),
    ("417: 00:01:02: %PORT-5-UP: ", ["", "%PORT-5-UP", ""], false),
    ("9: xr1 RP/0/RSP0/CPU0:Jan  6 08:00:00.000 UTC: ifmgr[7]: ", ["xr1", "ifmgr", "7"], true),
    ("9: LC/0/1/CPU0:2027 Jan  6 08:00:00.250 : ifmgr[7]: ", ["", "ifmgr", "7"], false),
    (": 2027 Jan  6 08:00:00 UTC: %PORT-5-UP: ", ["", "%PORT-5-UP", ""], true),
    ("nx1: 2027 Jan  6 00:00:00 PST: %PORT-5-UP: ", ["nx1", "%PORT-5-UP", ""], false),
    ("%ASA-6-100001: ", ["", "%ASA-6-100001", ""], false),
    ("Jan 06 2027 08:00:00 fw1 : %ASA-6-100001: ", ["fw1", "%ASA-6-100001", ""], false),
    ("2027-01-06T08:00:00Z: %ASA-6-100001: ", ["", "%ASA-6-100001", ""], true),
    ("Jan  6 2027 16:00:00.000.1+08:00 hw1 %%01PORT/4/UP(l)[12]:", ["hw1", "%%01PORT/4/UP(l)", "12"], true),
    ("Jan  6 2027 10:00:00+02:00 DST hw1 %%01PORT/4/UP(l):", ["hw1", "%%01PORT/4/UP(l)", ""], true),
    ("2027-1-6 16:00:00 hw1 %%01PORT/4/UP(l)[12]:", ["hw1", "%%01PORT/4/UP(l)", "12"], false),
    ("Jan  6 08:00:00.250 2027  mx1 rpd[12]: ", ["mx1", "rpd", "12"], false),
    ("Jan  6 08:00:00  mx1 /kernel: ", ["mx1", "/kernel", ""], false),
    ("Jan  6 08:00:00 UTC-sw1 su: ", ["UTC-sw1", "su", ""], false),
    ("Jan  6 08:00:00 EAST su: ", ["EAST", "su", ""], false),
    ("Jan  6 08:00:00 BOOT: ", ["", "BOOT", ""], false),
    ("Jan  6 08:00:00 02:00:00:00:00:01 su: ", ["02:00:00:00:00:01", "su", ""], false),
    ("Jan  6 08:00:00 10.0.0.1: su: ", ["10.0.0.1", "su", ""], false),
    ("Jan  6 08:00:00 - su: ", ["", "su", ""], false),
    ("Jan  6 08:00:00 kernel:", ["", "kernel", ""], false),
    ("Jan  6 08:00:00 dhcpd[71] ", ["", "dhcpd", "71"], false),
    ("1 2027-01-06T09:00:00+01:00 sw1 su 007 - - ", ["sw1", "su", "007"], true),
];

pub fn samples() -> Vec<Vec<u8>> {
    let headers = HEADERS.iter().map(|(header, ..)| format!("<189>{header}port 3 is up").into_bytes());
    headers.chain(MESSAGES.map(Vec::from)).collect()
}

fn parse(text: &str) -> (i128, Message) {
    let arrival = Arrival { time: Time::from_micros(ARRIVED).unwrap(), ..arrival(1) };
    let record = only(Parser::Syslog.parse(text.as_bytes(), arrival)).unwrap();
    let Content::Message(message) = record.content else { panic!("it is a message") };
    (record.time.micros().into(), message)
}

#[test]
fn each_form_gives_its_host_its_tag_and_its_time() {
    for (header, names, is_kept) in HEADERS {
        let (time, got) = parse(&format!("<189>{header}port 3 is up"));
        let got_names = [&got.host, &got.app, &got.pid].map(|name| name.as_deref().unwrap_or_default());
        let expected = (names, "port 3 is up", if is_kept { SENT } else { ARRIVED });
        assert_eq!((got_names, &*got.message, time), expected, "{header}");
    }
}

#[test]
fn a_text_without_a_header_is_kept_whole() {
    for text in [
        "error: disk: full",
        "3: files are left",
        "due: Jan  6 08:00:00 at home",
        "- 5 dBm",
        "1 of 2 is up and all is well",
    ] {
        let expected = Message {
            facility: "user".into(),
            severity: "notice".into(),
            message: text.into(),
            ..Default::default()
        };
        assert_eq!(parse(&format!("<13>{text}")), (ARRIVED, expected));
    }
}

#[test]
fn a_message_without_a_priority_gets_that_of_rfc_3164() {
    for text in ["hello", "<192>too high", "<x>", "Jan  6 08:00:00 sw1 su: up"] {
        assert_eq!(parse(text), parse(&format!("<13>{text}")));
    }
}

#[test]
fn spaces_around_the_text_of_rfc_5424_are_kept() {
    for data in ["-", r#"[a b="c"]"#] {
        assert_eq!(parse(&format!("<13>1 - host app - - {data}   indented \n")).1.message, "  indented ");
    }
}

#[test]
fn brackets_after_an_old_header_are_data_only_if_they_have_values() {
    let [with, without] =
        [r#"[a b="c"]"#, "[preauth]"].map(|it| parse(&format!("<13>Jan  6 08:00:00 sw1 su: {it} up")).1);
    assert_eq!((with.data.as_deref(), &*with.message), (Some(r#"[a b="c"]"#), "up"));
    assert_eq!((without.data, &*without.message), (None, "[preauth] up"));
}
