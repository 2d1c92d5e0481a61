//! The analysts' queries, and the parameters that make each one a question.

use std::fmt;
use std::ops::Range;
use std::sync::LazyLock;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::logs::{
    APPS, CODES, DAY, Flow, HOUR, MONTH, Millis, REGIONS, Random, WEEK, World, YEAR, timestamp,
};

pub const SCHEMA: &str = include_str!("../../../examples/larchmont/schema.sql");

pub static QUERIES: LazyLock<Vec<Query>> =
    LazyLock::new(|| parse(include_str!("../../../examples/larchmont/queries.sql")));

pub static UNFORESEEN: LazyLock<Vec<Query>> =
    LazyLock::new(|| parse(include_str!("../../../examples/larchmont/unforeseen.sql")));

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Mix {
    /// The main job: examples/larchmont/queries.sql
    Main,
    /// What the example's families were not tuned for: examples/larchmont/unforeseen.sql
    Unforeseen,
}

impl Mix {
    pub fn queries(self) -> &'static [Query] {
        match self {
            Mix::Main => &QUERIES,
            Mix::Unforeseen => &UNFORESEEN,
        }
    }
}

pub fn of_both_mixes() -> impl Iterator<Item = &'static Query> {
    QUERIES.iter().chain(&*UNFORESEEN)
}

#[derive(Debug)]
pub struct Query {
    pub name: &'static str,
    /// In percent of the mix.
    pub weight: usize,
    /// `dashboard`, `adhoc` or `heavy`.
    pub class: &'static str,
    text: &'static str,
}

/// A query travels as its name.
impl Serialize for Query {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(self.name)
    }
}

impl<'de> Deserialize<'de> for &'static Query {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let name = String::deserialize(from)?;
        of_both_mixes().find(|query| query.name == name).ok_or_else(|| serde::de::Error::custom(name))
    }
}

/// Each query follows a comment of the form `-- name weight class`.
fn parse(file: &'static str) -> Vec<Query> {
    let query = |block: &'static str| {
        let (title, text) = block.strip_prefix("-- ")?.split_once('\n')?;
        let [name, weight, class] = title.split(' ').collect::<Vec<_>>()[..] else { return None };
        Some(Query { name, weight: weight.parse().ok()?, class, text: text.trim_end().strip_suffix(';')? })
    };
    file.split("\n\n").filter_map(query).collect()
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "lowercase")]
pub enum Span {
    #[value(skip)]
    Hour,
    #[value(skip)]
    Day,
    #[default]
    Week,
    Month,
    Year,
}

impl fmt::Display for Span {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl Span {
    pub fn draw(longest: Span, random: &mut Random) -> Span {
        match random.random_range(0..100) {
            0..15 => Span::Hour,
            15..40 => Span::Day,
            _ => longest,
        }
    }

    pub fn length(self) -> Millis {
        [HOUR, DAY, WEEK, MONTH, YEAR][self as usize]
    }

    pub fn is_long(self) -> bool {
        self >= Span::Week
    }
}

/// A query with its parameters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    pub query: &'static Query,
    pub span: Span,
    pub time: Range<Millis>,
    /// Lends its switch, region, subscriber, port, network and app. Busy ones come up as often as in the logs.
    pub like: Flow,
    pub rtt_us: u32,
    pub code: u8,
    /// What `message` must contain.
    pub word: String,
    /// The far end of `like`.
    pub address: String,
}

impl Question {
    /// `now` is the logs' time at which it will be asked.
    pub fn draw(
        query: &'static Query,
        span: Span,
        now: Millis,
        world: &World,
        random: &mut Random,
    ) -> Question {
        let (length, past) = (span.length(), world.past());
        let to = if random.random_bool(0.5) {
            now + random.random_range(length / 100..length / 20)
        } else {
            // A range that is as long as the past, or longer, leaves out a twentieth of its rows at most.
            let left_out = length.min(past.end - past.start) / 20;
            random.random_range((past.start + length).min(past.end - left_out)..past.end)
        };
        let code = world.sample_code(random);
        let text = CODES[usize::from(world.sample_code(random))].text;
        let words: Vec<&str> = text.split(' ').filter(|word| word.len() > 3).collect();
        let like = world.sample_flow(random);
        Question {
            query,
            span,
            time: to - length..to,
            like,
            rtt_us: random.random_range(20_000..150_000),
            code,
            word: words.choose(random).unwrap_or(&text).to_string(),
            address: world.destination_address(like.destination).to_string(),
        }
    }

    /// The first two octets of one of the 64 networks that subscribers' IPv4 addresses are in.
    pub fn subnet(&self) -> [u8; 2] {
        [100, 64 + (self.like.subscriber % 64) as u8]
    }

    /// The query of this name over `time`, with other parameters that are always the same.
    pub fn whole(name: &str, time: Range<Millis>, world: &World) -> Question {
        let query =
            QUERIES.iter().find(|query| query.name == name).expect("the caller names a query of the mix");
        Question { time, ..Question::draw(query, Span::Week, 0, world, &mut Random::seed_from_u64(0)) }
    }

    pub fn sql(&self) -> String {
        let quoted = |text: &str| format!("'{text}'");
        let parameters = [
            (":from", format!("TIMESTAMP '{}'", timestamp(self.time.start))),
            (":to", format!("TIMESTAMP '{}'", timestamp(self.time.end))),
            (":region", quoted(REGIONS[usize::from(self.like.region)])),
            (":switch", self.like.switch.to_string()),
            (":subscriber", self.like.subscriber.to_string()),
            (":port", self.like.dst_port.to_string()),
            (":asn", self.like.dst_asn.to_string()),
            (":app", quoted(APPS[usize::from(self.like.app)].name)),
            (":rtt", self.rtt_us.to_string()),
            (":code", quoted(CODES[usize::from(self.code)].name)),
            (":pattern", format!("'%{}%'", self.word)),
            (":subnet", format!("'{}.{}.0.0/16'", self.subnet()[0], self.subnet()[1])),
            (":address", quoted(&self.address)),
        ];
        parameters.iter().fold(self.query.text.to_owned(), |sql, (name, value)| sql.replace(name, value))
    }
}

/// `count` queries in a random order, as near to their weights as that many can be.
pub fn deal(queries: &[&'static Query], count: usize, random: &mut Random) -> Vec<&'static Query> {
    let mut deck: Vec<_> =
        queries.iter().flat_map(|&query| std::iter::repeat_n(query, query.weight)).collect();
    deck.shuffle(random);
    let mut dealt: Vec<_> = deck.into_iter().cycle().take(count).collect();
    dealt.shuffle(random);
    dealt
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_classes_have_their_shares() {
        let dealt = deal(&QUERIES.iter().collect::<Vec<_>>(), 100, &mut Random::seed_from_u64(1));
        let share = |class| dealt.iter().filter(|query| query.class == class).count();
        assert_eq!((QUERIES.len(), share("dashboard"), share("adhoc"), share("heavy")), (19, 57, 27, 16));
        assert_eq!((UNFORESEEN.len(), UNFORESEEN.iter().map(|query| query.weight).sum()), (16, 100));
    }

    #[test]
    fn every_parameter_gets_a_value() {
        let (world, random) = (World::new(1), &mut Random::seed_from_u64(1));
        for query in of_both_mixes() {
            let sql = Question::draw(query, Span::Day, world.week().end, &world, random).sql();
            assert!(!sql.contains(" :"), "{sql}");
        }
    }
}
