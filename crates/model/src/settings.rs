//! What an experiment may change. Times are in milliseconds, and a switch is 0 or 1.

use std::time::Duration;

use schedule::Rule;

macro_rules! settings {
    ($($(#[$doc:meta])* $name:ident = $default:expr,)*) => {
        #[derive(Clone, Copy)]
        pub struct Settings {
            $($(#[$doc])* pub $name: f64,)*
        }

        impl Settings {
            /// From words such as `load=3`.
            pub fn parse(text: &str) -> Result<Settings, String> {
                let mut settings = Settings { $($name: $default,)* };
                for word in text.split_whitespace() {
                    let number = word.split_once('=').and_then(|(key, value)| Some((key, value.parse().ok()?)));
                    match number {
                        $(Some((stringify!($name), value)) => settings.$name = value,)*
                        _ => return Err(format!("`{word}` is not a setting's name, `=` and a number")),
                    }
                }
                Ok(settings)
            }
        }
    };
}

settings! {
    runs = 20.0,
    /// Of the first run.
    seed = 0.0,
    /// A fleet has 64.
    cells = 1.0,
    /// Timed queries in a run.
    queries = 700.0,
    /// Times 20,000 queries an hour.
    load = 1.0,
    /// Print each query of the mix by itself too.
    kinds = 0.0,

    /// The client's hop, planning, and reading the snapshot.
    root = 30.0,
    /// A scan's cost over that in [`crate::mix`].
    row = 1.2,
    /// At each end.
    message = 0.12,
    /// Nanoseconds at the receiver.
    byte = 16.0,
    /// One way.
    delay = 1.5,
    /// The deviation of the logarithm of a machine's speed.
    uneven = 0.17,
    /// The share of machines that lose 33 to 58% of their time.
    robbed = 0.015,
    /// Spells of starvation, each second in a cell.
    starved = 0.0025,
    /// Short pauses, each second in a cell.
    pauses = 15.0,
    /// How long one lasts on average, beyond 10 ms.
    pause = 70.0,
    /// Paths that go dark for a second, for each MB.
    stalls = 0.0001,
    /// The benchmark's slow peers at a time in a cell. A fleet has 1.4, and a calm run none.
    slow = 2.0,
    /// Its deaths a minute in a cell. A fleet has 0.23, and a calm run none.
    deaths = 1.0,

    /// Of each slice: up to 2.
    mirrors = 1.0,
    /// The share of mirrors that have been filled.
    filled = 1.0,
    /// A scan's cost at a mirror over that at the holder.
    mirror_cost = 1.2,
    /// Large scans of several families give parts to their mirrors, if those are filled.
    share = 1.0,
    /// Of each of a fleet's feeders: up to 6.
    deputies = 3.0,
    /// Ten peers each relay for the leads among 14.
    tree = 0.0,

    // The fields of `Rule`.
    hedges = 1.0,
    ask = 1.0,
    moves = 1.0,
    brake = Rule::default().brake,
    longest_brake = Rule::default().longest_brake,
    rest = Rule::default().rest,
    least = Rule::default().least.as_secs_f64() * 1e3,
    margin = Rule::default().margin,
    scatter = Rule::default().scatter,
    for_cost = Rule::default().for_cost,
    for_age = Rule::default().for_age,
    for_crowding = Rule::default().for_crowding,
    /// Of the time for which other queries scan at a lead, the share that they wait for its core. A real cell had about half.
    shortage = 0.5,
    /// A large hedge waits at its lead until no other query scans there.
    gives_way = 1.0,
    /// A lead declines a hedge that it would have to rebuild.
    declines = 1.0,
    /// It also declines while a scan has waited for so long in its queue. Zero is never.
    declines_if_busy = 0.0,
}

impl Settings {
    pub fn rule(&self) -> Rule {
        let Settings { rest, margin, scatter, for_cost, for_age, for_crowding, .. } = *self;
        let (hedges, can_ask_leads, least) = (self.hedges > 0.0, self.ask > 0.0, duration(self.least));
        Rule {
            hedges,
            can_ask_leads,
            moves: self.moves > 0.0,
            brake: self.brake,
            longest_brake: self.longest_brake,
            rest,
            least,
            margin,
            scatter,
            for_cost,
            for_age,
            for_crowding,
            ..Rule::default()
        }
    }
}

pub fn duration(ms: f64) -> Duration {
    Duration::from_secs_f64(ms / 1e3)
}
