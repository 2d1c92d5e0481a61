use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, Decimal128Array, DictionaryArray, Float64Array, Int8Array, Int32Array, NullArray,
    StringArray, StringViewArray, TimestampNanosecondArray, TimestampSecondArray, UInt64Array,
};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;

fn schema() -> SchemaRef {
    Arc::new(Schema::new(vec![
        Field::new("id", DataType::Int64, false),
        Field::new("ts", DataType::Timestamp(TimeUnit::Microsecond, None), true),
        Field::new("port", DataType::Int16, true),
        Field::new("price", DataType::Decimal128(18, 2), true),
        Field::new("note", DataType::Utf8, true),
        Field::new("ratio", DataType::Float64, true),
        Field::new("up", DataType::Boolean, true),
        Field::new("day", DataType::Date32, true),
    ]))
}

/// The rows, each as its `column=value` pairs without the NULLs, or the error up to its advice.
fn read(format: Format, body: impl AsRef<[u8]>) -> String {
    let batch = match decode(format, &Bytes::copy_from_slice(body.as_ref()), &schema().into()) {
        Ok(batch) => batch,
        Err(error) => return error.to_string().split(';').next().unwrap().to_owned(),
    };
    let row = |row| {
        let columns = batch.schema_ref().fields().iter().zip(batch.columns());
        let pairs = columns.filter(|(_, array)| array.is_valid(row)).map(|(field, array)| {
            let values = ArrayFormatter::try_new(array, &FormatOptions::new()).unwrap();
            format!("{}={}", field.name(), values.value(row))
        });
        pairs.collect::<Vec<_>>().join(" ")
    };
    (0..batch.num_rows()).map(row).collect::<Vec<_>>().join(" | ")
}

fn stream(batch: &RecordBatch, compression: Option<CompressionType>) -> Vec<u8> {
    let options = IpcWriteOptions::default().try_with_compression(compression).unwrap();
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

fn with_ids(name: &str, values: impl arrow::array::Array + 'static) -> RecordBatch {
    let ids: ArrayRef = Arc::new(Int32Array::from_iter_values(1..=values.len() as i32));
    RecordBatch::try_from_iter([(name, Arc::new(values) as ArrayRef), ("id", ids)]).unwrap()
}

#[test]
fn csv_transcripts() {
    for (body, expected) in [
        ("note,id\r\n\"\",1\r\n,2", "id=1 note= | id=2"),
        ("\u{feff}ID,\"note\"\n\n1,\"a,\"\"b\"\"\nc\"\n\n", "id=1 note=a,\"b\"\nc"),
        ("id,note\n1,", "id=1"),
        ("id,note\n", ""),
        (
            "id,price\n-9223372036854775808,-.5\n1e3,9999999999999999.990",
            "id=-9223372036854775808 price=-0.50 | id=1000 price=9999999999999999.99",
        ),
        ("id,up,ratio,day\n1,T,-Infinity,2024-02-29", "id=1 ratio=-inf up=true day=2024-02-29"),
        ("id,ts\n1,1969-12-31 23:59:59.25", "id=1 ts=1969-12-31T23:59:59.250"),
        ("id,ts\n1,2027-01-04T09:15:00.123456789+01:30", "id=1 ts=2027-01-04T07:45:00.123456"),
        (
            "id,ts\n1,2027-01-04 09:15:00-02\n2,2027-01-04t09:15:00z",
            "id=1 ts=2027-01-04T11:15:00 | id=2 ts=2027-01-04T09:15:00",
        ),
        ("id,note\n1,\"a\nb\"\n,c", "line 4, column id: a value is required, as the column is NOT NULL"),
        ("id\n9223372036854775808", "line 2, column id: the value is out of range for the column's type"),
        ("id,port\n1,32768", "line 2, column port: the value is out of range for the column's type"),
        ("id,price\n1,1e16", "line 2, column price: the value is out of range for the column's type"),
        ("id,ratio\n1,1e999", "line 2, column ratio: the value is out of range for the column's type"),
        (
            "id,price\n1,0.001",
            "line 2, column price: the value has more decimal places than the column's type",
        ),
        ("id,port\n1,\"\"", "id=1"),
        ("id,port\n1,x", "line 2, column port: expected a number"),
        ("id,day\n1,2026-02-30", "line 2, column day: expected a date such as 2027-01-04"),
        ("id,note\n1", "line 2, column id: expected more fields after it"),
        ("id,note\n1,a,", "line 2, column note: expected the line to end here"),
        ("id,note\n1,\"a", "line 2, column note: expected a closing quote"),
        ("id,note\n1,\"a\"b", "line 2, column note: expected a comma or the end of the line after the value"),
        ("id,id", "line 1, column id: the column is given twice"),
        ("id,nope", "line 1, column \"nope\": the table has no such column"),
        ("note", "line 1, column id: a value is required, as the column is NOT NULL"),
        ("", "line 1, column 1: expected a header that names the column"),
    ] {
        assert_eq!(read(Format::Csv, body), expected, "{body:?}");
    }
    assert_eq!(read(Format::Csv, b"id,note\n1,a\xff"), "line 2, column at byte 4: expected UTF-8");
}

#[test]
fn saved_csv_transcripts() {
    let marks = "line 2, column ratio: the mark may set off decimals or thousands, so write the number as 1234 or 1.2340";
    let no_header = format!("line 1, column 1: {}", Flaw::NoHeader);
    for (body, expected) in [
        ("sep=;\nTraffic;;\n\nid;note;\n1; a,b ;\n  \n;;\nID;note;\n2;;\nTotal;;", "id=1 note= a,b  | id=2"),
        ("id, note\n1, \"a, b \" \n2,  c ", "id=1 note=a, b  | id=2 note=c"),
        ("id,note,port\n 1 , n/a ,n/a", "id=1 note= n/a "),
        ("note,id\nTotal, 1", "id=1 note=Total"),
        (
            "id,note\n1,a\nSummary\nflows,bytes,packets,avg_bps\n1,2,3,4\nid,note\n2,b",
            "id=1 note=a | id=2 note=b",
        ),
        ("id;ratio\n12.000;9,5\n1 000;1,234", "id=12000 ratio=9.5 | id=1000 ratio=1.234"),
        ("id,ratio\n\"12,000\",9.5", "id=12000 ratio=9.5"),
        ("id\tratio\n1\t1.234", "id=1 ratio=1.234"),
        ("id;ratio\n1;1.234", marks),
        ("id,ratio\n1,\"1,234\"", marks),
        ("id,ratio\n1,1.234\n2,\"9,5\"", marks),
        ("id,day\n1,1/2/2027\n2,13/02/2027", "id=1 day=2027-02-01 | id=2 day=2027-02-13"),
        ("id,day\n1,01/02/2027", &format!("line 2, column day: {}", Flaw::DayOrMonth)),
        ("1,a\n2,b", &no_header),
        ("1,a\nid,note\n2,b", &no_header),
        ("1,\nid,note\n2,b", &no_header),
    ] {
        assert_eq!(read(Format::Csv, body), expected, "{body:?}");
    }
}

#[test]
fn a_time_is_read_in_any_spelling_that_has_one_meaning() {
    for spelling in [
        "2027-01-04 21:15",
        "2027-01-04T22:15+01:00",
        "2027/1/4 9:15 PM",
        "2027-01-04 21:15:00,000",
        "2027-01-04 21:15:00 UTC",
        "04.01.2027 21:15",
        "20270104T211500Z",
        "04/Jan/2027:22:15:00 +0100",
        "Mon, 04 Jan 2027 21:15:00 GMT",
        "January 4, 2027, 9:15:00 pm",
    ] {
        assert_eq!(text::timestamp(spelling), text::timestamp("2027-01-04 21:15:00"), "{spelling}");
    }
    for unclear in [
        "04/01/27",
        "04.01.27",
        "04-Jan-27",
        "May 2027",
        "Jan 4 21:15:00",
        "2027-01-04 21:15 CST",
        "1799097300",
    ] {
        assert!(text::timestamp(unclear).is_err(), "{unclear}");
    }
}

#[test]
fn json_transcripts() {
    for (body, expected) in [
        (
            r#"{"price": 9007199254740993.01, "id": 9223372036854775807}"#,
            "id=9223372036854775807 price=9007199254740993.01",
        ),
        (
            "{\"id\":\"1\",\"price\":\"-21.4\",\"up\":null}\r\n\n{\"id\":2,\"up\":false}",
            "id=1 price=-21.40 | id=2 up=false",
        ),
        (r#"{"i\u0064": 1, "note": "\u00f6\"", "ratio": "NaN"}"#, "id=1 note=ö\" ratio=NaN"),
        ("{\"id\":1}\n{}", "line 2, column id: a value is required, as the column is NOT NULL"),
        (r#"{"id": 1.5}"#, "line 1, column id: the value has more decimal places than the column's type"),
        (r#"{"id": 1, "note": [7, {"a\" b": "ö "}]}"#, r#"id=1 note=[7,{"a\" b":"ö "}]"#),
        (r#"{"id": [7]}"#, "line 1, column id: expected a number"),
        (r#"{"id": 1, "note": 1.10}"#, "id=1 note=1.10"),
        (r#"[{"id": 1, "note": "}]\\"}, {"id": 2}] []"#, "id=1 note=}]\\ | id=2"),
        ("[\n{\n\"id\": 1\n},\n{\n\"id\": true}]", "line 5, column id: expected a number"),
        (r#"[{"id": 1}"#, "the body cannot be read as JSON: the array is not closed, on line 1"),
        (r#"{"id": 1, "note": "\ud800"}"#, "line 1, column note: expected valid escapes"),
        (
            r#"{"id": NaN}"#,
            "line 1, column at byte 8: expected null or quotes, since JSON has no NaN or Infinity",
        ),
        (
            r#"{"id": -Infinity}"#,
            "line 1, column at byte 9: expected null or quotes, since JSON has no NaN or Infinity",
        ),
        (r#"{"id": 1, "id": 1}"#, "line 1, column id: the column is given twice"),
        (r#"{"id": 1} {"id": 2}"#, "line 1, column at byte 11: expected one whole JSON object on the line"),
    ] {
        assert_eq!(read(Format::Ndjson, body), expected, "{body:?}");
    }
    let deep = format!("{{\"note\":{}", "[".repeat(1_000_000));
    assert!(read(Format::Ndjson, deep).ends_with("one whole JSON object on the line"));
}

fn arrow_cases() -> Vec<(RecordBatch, &'static str)> {
    let labels = Arc::new(StringViewArray::from(vec![Some("a label of some length"), None]));
    let labels = DictionaryArray::new(Int8Array::from(vec![Some(0), Some(1), None]), labels);
    let mills = |value| Decimal128Array::from(vec![value]).with_precision_and_scale(38, 3).unwrap();
    vec![
        (with_ids("note", labels), "id=1 note=a label of some length | id=2 | id=3"),
        (with_ids("note", BinaryArray::from(vec![&b"ok"[..]])), "id=1 note=ok"),
        (with_ids("note", NullArray::new(1)), "id=1"),
        (
            with_ids("ts", TimestampNanosecondArray::from(vec![-1]).with_timezone("+05:00")),
            "id=1 ts=1969-12-31T23:59:59.999999",
        ),
        (with_ids("ts", StringArray::from(vec!["2027-01-04"])), "id=1 ts=2027-01-04T00:00:00"),
        (with_ids("price", mills(-1250)), "id=1 price=-1.25"),
        (with_ids("ratio", mills(100)), "id=1 ratio=0.1"),
        (with_ids("port", Float64Array::from(vec![Some(7.0), None])), "id=1 port=7 | id=2"),
        (
            with_ids("price", mills(1251)),
            "row 1, column price: the value has more decimal places than the column's type",
        ),
        (
            with_ids("port", UInt64Array::from(vec![1, u64::MAX])),
            "row 2, column port: the value is out of range for the column's type",
        ),
        (
            with_ids("ts", TimestampSecondArray::from(vec![i64::MAX])),
            "row 1, column ts: the value is out of range for the column's type",
        ),
        (
            with_ids("ts", Int32Array::from(vec![5])),
            "row 1, column ts: the number does not show its unit, so write a timestamp such as 2027-01-04 09:15:00, or give `epoch` as s, ms, us or ns",
        ),
    ]
}

const COMPRESSIONS: [Option<CompressionType>; 3] =
    [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)];

#[test]
fn arrow_transcripts() {
    for (batch, expected) in arrow_cases() {
        for compression in COMPRESSIONS {
            assert_eq!(read(Format::Arrow, stream(&batch, compression)), expected);
        }
    }
}

#[test]
fn a_small_body_cannot_take_much_memory() {
    let long = Arc::new(StringArray::from(vec!["x".repeat(1 << 20)]));
    let repeated = with_ids("note", DictionaryArray::new(Int8Array::from(vec![0; 100_000]), long));
    for batch in [
        repeated,
        RecordBatch::try_from_iter([("id", Arc::new(NullArray::new(1 << 40)) as ArrayRef)]).unwrap(),
    ] {
        let body = stream(&batch, Some(CompressionType::ZSTD));
        assert_eq!(decode(Format::Arrow, &body.into(), &schema().into()), Err(BodyError::TooLarge));
    }
}

#[test]
fn larchmonts_logs_read_the_same_as_csv_and_as_arrow() {
    let world = bench::logs::World::new(7);
    let history = world.history(200_000, 0, 1);
    for append in &history.bulk {
        let batch = world.record_batch(append);
        for (format, body) in
            [(Format::Csv, Bytes::from(world.csv(append))), (Format::Arrow, stream(&batch, None).into())]
        {
            assert_eq!(decode(format, &body, &batch.schema().into()).as_ref(), Ok(&batch));
        }
    }
}

/// Overwrites with bytes that matter to some format, or with a length that is absurd.
fn mutated(mut body: Vec<u8>, edits: Vec<(Index, Vec<u8>)>) -> Bytes {
    for (at, bytes) in edits {
        let at = at.index(body.len());
        body[at..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new);
    }
    body.into()
}

fn edits() -> impl Strategy<Value = Vec<(Index, Vec<u8>)>> {
    let bytes = prop_oneof![
        prop::collection::vec(any::<u8>(), 1..3),
        r#"[-",:{}\\\r\neE.0-9ö]{1,3}"#.prop_map(String::into_bytes),
        (0..64u32).prop_map(|bits| (u64::MAX >> bits).to_le_bytes().to_vec()),
    ];
    prop::collection::vec((any::<Index>(), bytes), 1..4)
}

/// Whatever is accepted must be rows that the table can hold: written out and read again, they are the same.
fn decode_soundly(format: Format, body: &Bytes) {
    if let Ok(batch) = decode(format, body, &schema().into()) {
        assert_eq!(batch.schema(), schema());
        batch.columns().iter().for_each(|column| column.to_data().validate_full().unwrap());
        assert_eq!(decode(Format::Arrow, &stream(&batch, None).into(), &schema().into()), Ok(batch));
    }
}

proptest! {
    // PROPTEST_CASES makes a longer run of it.
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 40, ..Default::default() })]

    #[test]
    fn fuzz_text_bodies(edits in edits()) {
        let csv = "id,ts,price,note,ratio,day\n1,2027-01-04 09:15:00.250,-1.5e1,\"a\"\"\",2,2027-01-04\r\n";
        let json = r#"{"id":1,"ts":"2027-01-04T09:15:00+01:00","price":1.25,"note":"\u00f6","up":true}"#;
        decode_soundly(Format::Csv, &mutated(csv.into(), edits.clone()));
        decode_soundly(Format::Ndjson, &mutated(json.into(), edits));
    }

    #[test]
    fn a_row_means_the_same_in_a_body_that_is_not_plain(edits in edits()) {
        let rows = mutated("1, a ,1.234,2027-01-04\n2,\"\",,\n3,n/a,-1e3,\n".into(), edits);
        let body = |title: &str| Bytes::from([title.as_bytes(), b"id,note,ratio,day\n", &rows].concat());
        let [plain, titled] = ["", "Title\n"].map(|title| decode(Format::Csv, &body(title), &schema().into()).ok());
        prop_assert_eq!(plain, titled);
    }

    #[test]
    fn fuzz_saved_bodies(edits in edits()) {
        let csv = "Title;;\nid; \"ts\"; price;\n1.000; 13/1/2027 9:15 PM; -1,5;\n;;;\nTotal;;;\n";
        decode_soundly(Format::Csv, &mutated(csv.into(), edits.clone()));
        decode_soundly(Format::Ndjson, &mutated(r#"[{"id":1,"note":["\"", {}]},{"id":2}]"#.into(), edits));
    }

    #[test]
    fn fuzz_arrow_bodies(case in any::<Index>(), compression in any::<Index>(), edits in edits()) {
        let body = stream(&case.get(&arrow_cases()).0, *compression.get(&COMPRESSIONS));
        decode_soundly(Format::Arrow, &mutated(body, edits));
    }

    #[test]
    fn timestamps_read_back(micros in -62_135_596_800_000_000i64..253_402_300_800_000_000, minutes in -720..720) {
        let zone = chrono::FixedOffset::east_opt(minutes * 60).unwrap();
        let time = chrono::DateTime::from_timestamp_micros(micros).unwrap();
        prop_assert_eq!(text::timestamp(&time.naive_utc().to_string()), Ok(micros));
        prop_assume!(time.with_timezone(&zone).to_rfc3339().as_bytes()[4] == b'-');
        prop_assert_eq!(text::timestamp(&time.with_timezone(&zone).to_rfc3339()), Ok(micros));
    }
}
