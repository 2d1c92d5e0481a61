//! How busy each minute of the history is.

use std::f64::consts::TAU;
use std::ops::Range;

use rand::RngExt;

use super::{CODES, DAY, HOUR, MINUTE, Millis, REGIONS, Random, Table, WEEK};

const INCIDENTS_A_WEEK: Millis = 4;
const BUSIEST_HOUR: Millis = 21 * HOUR;
/// How many times the usual number of errors an incident brings.
pub(super) const INCIDENT_ERRORS: u32 = 4;

/// A spell in which one region loses packets and floods the error log with one code.
pub(super) struct Incident {
    pub time: Range<Millis>,
    pub region: u8,
    pub code: u8,
}

impl Incident {
    pub fn plan(past: &Range<Millis>, random: &mut Random) -> Vec<Incident> {
        let incident = |_| {
            let length = random.random_range(20 * MINUTE..2 * HOUR);
            let start = random.random_range(past.start..past.end - length);
            Incident {
                time: start..start + length,
                region: random.random_range(0..REGIONS.len() as u8),
                code: random.random_range(0..CODES.len() as u8),
            }
        };
        (0..INCIDENTS_A_WEEK * (past.end - past.start) / WEEK).map(incident).collect()
    }
}

/// Maps between time and *volume*: the share of the history's rows that has arrived by then.
/// After the history, rows keep coming at the pace of its last minute.
pub(super) struct Rhythm {
    start: Millis,
    /// The volume at the start of each minute, and at the end of the last.
    volumes: Vec<f64>,
}

impl Rhythm {
    pub fn new(table: Table, past: &Range<Millis>, incidents: &[Incident]) -> Rhythm {
        let mut volumes = vec![0.0];
        let mut total = 0.0;
        for minute in 0..(past.end - past.start) / MINUTE {
            let at = past.start + minute * MINUTE;
            let wave = (TAU * (at - BUSIEST_HOUR).rem_euclid(DAY) as f64 / DAY as f64).cos();
            let troubled = incidents.iter().any(|incident| incident.time.contains(&at));
            total += match table {
                Table::Traffic => 1.0 + 0.6 * wave,
                Table::Errors if troubled => f64::from(INCIDENT_ERRORS),
                Table::Errors => 1.0 + 0.2 * wave,
            };
            volumes.push(total);
        }
        volumes.iter_mut().for_each(|volume| *volume /= total);
        Rhythm { start: past.start, volumes }
    }

    pub fn volume(&self, at: Millis) -> f64 {
        let minutes = (at - self.start) as f64 / MINUTE as f64;
        let minute = (minutes as usize).min(self.volumes.len() - 2);
        self.volumes[minute] + (minutes - minute as f64) * self.pace(minute)
    }

    pub fn time(&self, volume: f64) -> Millis {
        self.time_in(self.minute(volume), volume)
    }

    fn minute(&self, volume: f64) -> usize {
        self.volumes[1..self.volumes.len() - 1].partition_point(|&start| start <= volume)
    }

    fn time_in(&self, minute: usize, volume: f64) -> Millis {
        let minutes = minute as f64 + (volume - self.volumes[minute]) / self.pace(minute);
        self.start + (minutes * MINUTE as f64) as Millis
    }

    fn pace(&self, minute: usize) -> f64 {
        self.volumes[minute + 1] - self.volumes[minute]
    }

    /// Independent arrivals within `span`, ends included, in order.
    pub fn arrivals(&self, span: &Range<Millis>, count: u32, random: &mut Random) -> Vec<Millis> {
        let volumes = self.volume(span.start)..=self.volume(span.end);
        let mut minute = self.minute(*volumes.start());
        // Volumes are not negative, so their bits sort as they do.
        let mut drawn: Vec<u64> =
            (0..count).map(|_| random.random_range(volumes.clone()).to_bits()).collect();
        drawn.sort_unstable();
        let arrival = |volume: f64| {
            while minute + 2 < self.volumes.len() && self.volumes[minute + 1] <= volume {
                minute += 1;
            }
            self.time_in(minute, volume).clamp(span.start, span.end)
        };
        drawn.into_iter().map(f64::from_bits).map(arrival).collect()
    }
}
