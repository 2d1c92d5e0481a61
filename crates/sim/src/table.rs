//! The one table, the questions that are put to it, and their answers worked out from plain rows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::temporal_conversions::timestamp_us_to_datetime;

use crate::clocks::DAWN;
use crate::dice::Dice;
use crate::world::Millis;

pub const NAME: &str = "flows";
pub const DDL: [&str; 2] = [
    "CREATE TABLE IF NOT EXISTS flows (
        ts TIMESTAMP NOT NULL, batch BIGINT NOT NULL, region VARCHAR NOT NULL,
        bytes BIGINT NOT NULL, subscriber BIGINT NOT NULL, delay BIGINT,
        FAMILY origin (ts, batch), FAMILY volume (region, bytes), FAMILY line (subscriber, delay))",
    "CREATE ROLLUP IF NOT EXISTS by_region AS
        SELECT date_trunc('hour', ts), region, count(*), sum(bytes) FROM flows GROUP BY 1, 2",
];
pub const ADD_COLUMN: &str = "ALTER TABLE flows ADD COLUMN IF NOT EXISTS drops BIGINT";
pub const DROP_ROLLUP: &str = "DROP ROLLUP IF EXISTS by_region";

const MINUTE: i64 = 60_000_000;
const HOUR: i64 = 60 * MINUTE;
const TOP: usize = 5;

/// An answer's rows, with every value as text.
pub type Grid = Vec<Vec<Option<String>>>;

#[derive(Clone)]
pub struct Row {
    pub ts: i64,
    batch: i64,
    region: String,
    bytes: i64,
    subscriber: i64,
    delay: Option<i64>,
    /// Of the column that is added.
    pub drops: Option<i64>,
}

/// The rows' time runs at ten minutes to the second.
pub const PACE: u32 = 600;

pub fn row_time(now: Millis) -> i64 {
    DAWN + now as i64 * 1000 * i64::from(PACE)
}

pub fn invent(dice: &Dice, batch: usize, now: Millis, has_drops: bool) -> Vec<Row> {
    let (spread, wide) = (dice.pick(&[1, 1, 1, 200]) * MINUTE, dice.one_in(4));
    let row = |_| Row {
        ts: row_time(now) - dice.roll(0..spread as u64) as i64,
        batch: batch as i64,
        region: format!("region {}", dice.scale(12)),
        bytes: if wide { dice.word() as i64 } else { dice.scale(1 << 30) as i64 },
        subscriber: dice.scale(300) as i64,
        delay: (!dice.one_in(5)).then(|| dice.roll(0..1000) as i64),
        drops: (has_drops && !dice.one_in(4)).then(|| dice.scale(1000) as i64),
    };
    (0..1 + dice.scale(260)).map(row).collect()
}

pub fn record_batch(rows: &[Row], table: &layout::Table) -> RecordBatch {
    let numbers = |of: fn(&Row) -> Option<i64>| Arc::new(rows.iter().map(of).collect::<Int64Array>());
    let schema = table.schema.arrow();
    let mut columns: Vec<ArrayRef> = vec![
        cast(&*numbers(|row| Some(row.ts)), schema.field(0).data_type()).expect("a time is a number"),
        numbers(|row| Some(row.batch)),
        Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row.region))),
        numbers(|row| Some(row.bytes)),
        numbers(|row| Some(row.subscriber)),
        numbers(|row| row.delay),
        numbers(|row| row.drops),
    ];
    columns.truncate(schema.fields().len());
    RecordBatch::try_new(schema, columns).expect("the rows fit the table")
}

/// For the small tables of two `BIGINT`s.
pub fn pairs(rows: &[[i64; 2]], table: &layout::Table) -> RecordBatch {
    let column =
        |at: usize| Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row[at]))) as ArrayRef;
    RecordBatch::try_new(table.schema.arrow(), vec![column(0), column(1)]).expect("the rows fit the table")
}

pub fn grid(batches: &[RecordBatch]) -> Grid {
    let text = |column: &ArrayRef| match column.data_type() {
        DataType::Timestamp(..) => cast(&cast(column, &DataType::Int64)?, &DataType::Utf8),
        _ => cast(column, &DataType::Utf8),
    };
    let mut grid = Grid::new();
    for batch in batches {
        let columns: Vec<_> = batch.columns().iter().map(|it| text(it).expect("values print")).collect();
        let mut columns: Vec<_> = columns.iter().map(|column| column.as_string::<i32>().iter()).collect();
        let mut row = || columns.iter_mut().map(|column| column.next()?.map(String::from)).collect();
        grid.extend((0..batch.num_rows()).map(|_| row()));
    }
    grid.sort();
    grid
}

/// Each has its key, if any, then `count(*)` and `sum(bytes)`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    /// Coded, or from the rollup.
    Totals,
    Hours,
    /// From the rollup, once there is one.
    Regions,
    /// Two-phase, across all three families.
    Filtered,
    /// Several rounds.
    Top,
    Median,
    /// What `Median` asks, approximately.
    Sketches,
    /// By append, so that a wrong answer shows which.
    Census,
    /// Of the column that is added: coded, and two-phase.
    Drops,
    FewDrops,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Question {
    pub shape: Shape,
    pub window: Option<Range<i64>>,
}

impl Question {
    pub const CENSUS: Question = Question { shape: Shape::Census, window: None };
    pub const SHAPES: [Shape; 8] = {
        use Shape::*;
        [Totals, Hours, Regions, Filtered, Top, Median, Sketches, Census]
    };

    pub fn draw(dice: &Dice, now: Millis) -> Question {
        let from = row_time(dice.roll(0..now)) / MINUTE * MINUTE - HOUR;
        let window = dice.one_in(3).then(|| from..from + dice.roll(1..300) as i64 * MINUTE);
        // The coded route is cheap, and has the most to get wrong.
        Question { shape: if dice.one_in(3) { Shape::Totals } else { dice.pick(&Self::SHAPES) }, window }
    }

    pub fn sql(&self) -> String {
        let (key, more, filter, end) = match self.shape {
            Shape::Totals => ("", "", "true", ""),
            Shape::Hours => ("date_trunc('hour', ts),", "", "true", "GROUP BY 1"),
            Shape::Regions => ("region,", "", "true", "GROUP BY 1"),
            Shape::Filtered => ("region,", "", "delay < 500 AND batch % 3 > 0", "GROUP BY 1"),
            Shape::Top => ("subscriber,", "", "true", &*format!("GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT {TOP}")),
            Shape::Median => ("", ", quantile_disc(delay, 0.5), count(DISTINCT subscriber)", "true", ""),
            Shape::Sketches => {
                ("", ", approx_quantile(delay, 0.5), approx_count_distinct(subscriber)", "true", "")
            }
            Shape::Census => ("batch,", "", "true", "GROUP BY 1"),
            Shape::Drops => ("", ", count(drops), sum(drops)", "true", ""),
            Shape::FewDrops => ("region,", "", "drops < 9", "GROUP BY 1"),
        };
        let time = |micros| timestamp_us_to_datetime(micros).expect("the rows' times are of this century");
        let window = self.window.as_ref().map_or(String::new(), |window| {
            format!("AND ts >= TIMESTAMP '{}' AND ts < TIMESTAMP '{}'", time(window.start), time(window.end))
        });
        format!("SELECT {key} count(*), sum(bytes){more} FROM {NAME} WHERE {filter} {window} {end}")
    }

    pub fn wants(&self, row: &Row) -> bool {
        self.window.as_ref().is_none_or(|window| window.contains(&row.ts))
    }

    /// Exact, even where the question is not.
    pub fn answer<'a>(&self, rows: impl Iterator<Item = &'a Row>) -> Grid {
        let passes = |row: &Row| match self.shape {
            Shape::Filtered => row.delay.is_some_and(|delay| delay < 500) && row.batch % 3 > 0,
            Shape::FewDrops => row.drops.is_some_and(|drops| drops < 9),
            _ => true,
        };
        let mut groups = BTreeMap::<Option<String>, Vec<&Row>>::new();
        if matches!(self.shape, Shape::Totals | Shape::Median | Shape::Sketches | Shape::Drops) {
            groups.insert(None, Vec::new());
        }
        for row in rows.filter(|row| self.wants(row) && passes(row)) {
            let key = match self.shape {
                Shape::Totals | Shape::Median | Shape::Sketches | Shape::Drops => None,
                Shape::Hours => Some((row.ts / HOUR * HOUR).to_string()),
                Shape::Regions | Shape::Filtered | Shape::FewDrops => Some(row.region.clone()),
                Shape::Top => Some(row.subscriber.to_string()),
                Shape::Census => Some(row.batch.to_string()),
            };
            groups.entry(key).or_default().push(row);
        }
        let bytes = |rows: &[&Row]| rows.iter().map(|row| i128::from(row.bytes)).reduce(|a, b| a + b);
        let mut groups: Vec<_> = groups.into_iter().collect();
        if self.shape == Shape::Top {
            groups.sort_by_cached_key(|(_, rows)| (std::cmp::Reverse(bytes(rows)), rows[0].subscriber));
            groups.truncate(TOP);
        }
        let line = |(key, rows): (Option<String>, Vec<&Row>)| {
            let mut values = vec![Some(rows.len() as i128), bytes(&rows)];
            if matches!(self.shape, Shape::Median | Shape::Sketches) {
                let mut delays: Vec<i64> = rows.iter().filter_map(|row| row.delay).collect();
                delays.sort_unstable();
                values.push(delays.get(delays.len().saturating_sub(1) / 2).map(|&delay| delay.into()));
                values
                    .push(Some(rows.iter().map(|row| row.subscriber).collect::<BTreeSet<_>>().len() as i128));
            }
            if self.shape == Shape::Drops {
                let drops = || rows.iter().filter_map(|row| row.drops).map(i128::from);
                values.extend([Some(drops().count() as i128), drops().reduce(|a, b| a + b)]);
            }
            key.map(Some).into_iter().chain(values.into_iter().map(|it| Some(it?.to_string()))).collect()
        };
        let mut grid: Grid = groups.into_iter().map(line).collect();
        grid.sort();
        grid
    }
}
