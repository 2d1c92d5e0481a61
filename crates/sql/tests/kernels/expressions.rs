//! Expressions, beside the answers that PostgreSQL's rules give.

use std::sync::Arc;

use aggregate::{Error, Job};
use arrow::array::{Int32Array, TimestampMicrosecondArray};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use layout::{ColumnId, HOUR, Type};

use crate::tasks::Data;

fn data() -> Data {
    let times = TimestampMicrosecondArray::from(vec![Some(-1), Some(0), Some(25 * HOUR + 1_500_000), None]);
    Data::new(vec![
        ("ts", Type::Timestamp, Arc::new(times)),
        ("n", Type::Int, Arc::new(Int32Array::from(vec![Some(-7), Some(0), Some(i32::MAX), None]))),
    ])
}

const TRANSCRIPT: &str = "
n / 2                                          => -3 0 1073741823 NULL
n % 4                                          => -3 0 3 NULL
10 / n                                         => division by zero
1 / CAST(n AS DOUBLE)                          => division by zero
n + n                                          => overflow
n + 1                                          => -6 1 2147483648 NULL
n * 9223372036854775807                        => overflow
-CAST(-2147483648 AS INT)                      => overflow
CAST('1e9' AS DOUBLE) * CAST('1e300' AS DOUBLE) => overflow
CAST(n AS DECIMAL(38, 0)) * 60000000000000000000000000000 => too many digits
CAST(n AS SMALLINT)                            => overflow
CAST(n AS DECIMAL(5, 2))                       => overflow
TRY_CAST(n AS SMALLINT)                        => -7 0 NULL NULL
1 << 63                                        => -9223372036854775808
CASE WHEN n = 0 THEN 0 ELSE 14 / n END         => -2 0 0 NULL
CASE n WHEN 0 THEN 5 WHEN 7 / (n / 7) THEN 1 END => 1 5 NULL NULL
CASE WHEN n = 1 THEN 1 / 0 END                 => NULL
coalesce(n, 1 / n, 3)                          => -7 0 2147483647 3
n <> 0 AND 14 / n < 0                          => true false false NULL
n = 0 OR 14 / n < 0                            => true true false NULL
n IN (0, NULL)                                 => NULL true NULL NULL
n NOT IN (0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,16) => true false true NULL
n IN (0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15,NULL) => NULL true NULL NULL
(n > 0) IS NOT TRUE                            => true true false true
n IS DISTINCT FROM 0                           => true false true true
CAST(2.5 AS INT)                               => 3
CAST(-2.5 AS INT)                              => -3
CAST(CAST(2.5 AS DOUBLE) AS INT)               => 2
CAST(CAST(2.6 AS DOUBLE) AS INT)               => 3
CAST(CAST('1.005' AS DOUBLE) AS DECIMAL(5, 2)) => 1.01
CAST(CAST('1e-30' AS DOUBLE) AS DECIMAL(5, 2)) => 0.00
CAST(CAST('1e40' AS DOUBLE) AS DECIMAL(38, 0)) => too many digits
CAST(CAST('NaN' AS DOUBLE) AS INT)             => overflow
CAST(' 12 ' AS INT)                            => 12
-CAST(0 AS DOUBLE) = 0                         => true
-CAST('NaN' AS DOUBLE) > CAST('Infinity' AS DOUBLE) => true
ln(n)                                          => invalid
CAST(ts AS DATE)                               => 1969-12-31 1970-01-01 1970-01-02 NULL
CAST(ts AS DATE) - DATE '1970-01-01'           => -1 0 1 NULL
CAST(ts AS VARCHAR) LIKE '%02 01:00:01.5'      => false false true NULL
CAST(date_trunc('week', ts) AS DATE)           => 1969-12-29 1969-12-29 1969-12-29 NULL
CAST(date_trunc('month', ts) AS DATE)          => 1969-12-01 1970-01-01 1970-01-01 NULL
date_bin('2 hours', ts, TIMESTAMP '2000-01-01 01:00:00') => 1969-12-31T23:00:00 1969-12-31T23:00:00 1970-01-02T01:00:00 NULL
extract(hour FROM ts + INTERVAL '1 hour')      => 0 1 2 NULL
ts - TIMESTAMP '1970-01-01' > INTERVAL '1 day' => false false true NULL
ts < TIMESTAMP '9999-01-01'                    => true true true NULL
width_bucket(n, -7, 14, 3)                     => 1 2 4 NULL
width_bucket(n, 0, -7, 7)                      => 8 1 0 NULL
width_bucket(0.3, 0, 0.9, 3)                   => 2
width_bucket(CAST(n AS DOUBLE), -1, 1, 2)      => 0 2 3 NULL
width_bucket(n, 1, 1, 3)                       => invalid
in_subnet('10.1.2.3', '10.0.0.0/15')           => true
in_subnet('10.2.0.0', '10.0.0.0/15')           => false
in_subnet('::1', '0.0.0.0/0')                  => false
in_subnet('2001:DB8::1', '2001:db8::/32')      => true
in_subnet('10.0.0.1', '10.0.0.0/33')           => invalid
repeat('ab', n)                                => too large
length(lpad('', 3) || repeat('ab', 2))         => 7
'Z' < 'a' AND 'abc' ~ '^a.c$' AND 'É' ILIKE 'é' => true
";

#[test]
fn expressions_follow_postgresql() {
    let data = data();
    let mut wrong = Vec::new();
    for (sql, expected) in TRANSCRIPT.lines().filter_map(|line| line.split_once(" => ")) {
        let actual = match data.parse(sql).evaluate(&data.columns, data.rows()) {
            Ok(array) => {
                let formatter =
                    ArrayFormatter::try_new(&array, &FormatOptions::new().with_null("NULL")).unwrap();
                let values: Vec<_> = (0..array.len()).map(|row| formatter.value(row).to_string()).collect();
                if values.iter().all(|value| *value == values[0]) {
                    values[0].clone()
                } else {
                    values.join(" ")
                }
            }
            Err(Error::DivisionByZero) => "division by zero".into(),
            Err(Error::TooLarge) => "too large".into(),
            Err(Error::Overflow) => "overflow".into(),
            Err(Error::TooManyDigits) => "too many digits".into(),
            Err(Error::Invalid(_)) => "invalid".into(),
            Err(other) => other.to_string(),
        };
        wrong.extend((actual != expected).then(|| format!("{sql} => {actual}, not {expected}")));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn only_what_ignores_minutes_may_be_evaluated_by_the_hour() {
    let needs_only_hour = |sql| data().parse(sql).needs_only_hour_of(ColumnId(0));
    let coarse = [
        "n",
        "date_trunc('month', ts)",
        "extract(dow FROM ts) + n",
        "date_bin('6 hours', ts)",
        "ts >= '2027-01-04'",
    ];
    let fine = [
        "ts",
        "date_trunc('minute', ts)",
        "extract(epoch FROM ts)",
        "date_bin('90 minutes', ts)",
        "ts > '2027-01-04'",
    ];
    assert_eq!((coarse.map(needs_only_hour), fine.map(needs_only_hour)), ([true; 5], [false; 5]));
}

#[test]
fn comparisons_with_constants_become_one_range_for_each_column() {
    let data = data();
    let job = Job::new(data.table.id, &[data.parse("n > -2.5 AND 7 > n AND n <> 3")], Vec::new(), Vec::new());
    assert_eq!(job.ranges.iter().map(|range| (range.lo, range.hi)).collect::<Vec<_>>(), [(-2, 6)]);
    assert_eq!(job.filters, [data.parse("n <> 3")]);
}
