//! What a record's counts mean, and which of them go into `bytes` and `packets`.
//!
//! Rows are summed, so each byte may count in one row only. A delta counts where it is reported. A running total counts in
//! the record that ends its flow. A flow ends once, so nothing counts twice, whichever listener hears which report, and
//! in whatever order. Only `wraps`, and NetFlow's `sequels`, look at earlier reports. What a record said is stored beside, whether it counts or not.

use serde::{Deserialize, Serialize};

use crate::counters::Loss;
use crate::rate::Rate;
use crate::record::Flow;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Meaning {
    /// Since the flow's last report.
    Delta,
    /// Since the start of a flow that is not said to have ended.
    Total,
    /// Of a whole flow, which has ended.
    Final,
    /// A firewall's delta, which the connection's last record will include.
    Update,
    /// A total beside a delta of 0. The flow is idle and has been counted, unless its exporter fills no deltas.
    Idle,
}

impl Meaning {
    pub fn name(self) -> &'static str {
        match self {
            Self::Delta => "delta",
            Self::Total => "total",
            Self::Final => "final",
            Self::Update => "update",
            Self::Idle => "idle",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Count {
    pub value: u64,
    pub meaning: Meaning,
    /// Of its field, unless it is a delta, which cannot wrap.
    pub bits: u8,
}

/// Of bytes and of packets.
pub type Counts = [Option<Count>; 2];

impl Count {
    pub const fn delta(value: u64) -> Self {
        Self { value, meaning: Meaning::Delta, bits: 64 }
    }

    pub fn stored(self) -> Result<i64, Loss> {
        self.value.try_into().or(Err(Loss::Malformed))
    }
}

impl Flow {
    pub fn set_counts(&mut self, counts: Counts, rate: Option<Rate>) -> Result<(), Loss> {
        self.sampling = rate.map_or(Ok(0), |rate| rate.scale(1))?;
        self.meanings = counts.map(|count| Some(count?.meaning));
        let columns =
            [(&mut self.bytes, &mut self.reported_bytes), (&mut self.packets, &mut self.reported_packets)];
        for (count, (counted, reported)) in counts.into_iter().zip(columns) {
            let Some(count) = count else { continue };
            *reported = Some(count.stored()?);
            match (rate, count.meaning) {
                (None, _) => self.loss = Some(Loss::NoRate),
                (Some(_), Meaning::Total | Meaning::Update) => {}
                (Some(_), Meaning::Idle) => *counted = Some(0),
                (Some(rate), Meaning::Delta | Meaning::Final) => *counted = Some(rate.scale(count.value)?),
            }
        }
        Ok(())
    }

    /// For final totals of which so many bytes and packets have counted in earlier rows.
    pub fn count_only_beyond(&mut self, earlier: [u64; 2], rate: Option<Rate>) -> Result<(), Loss> {
        let Some(rate) = rate else { return Ok(()) };
        for (count, earlier) in [&mut self.bytes, &mut self.packets].into_iter().zip(earlier) {
            let earlier: i64 = rate.scale(earlier)?;
            *count = count.map(|count| count - earlier);
        }
        Ok(())
    }

    pub fn leave_out_counts(&mut self, why: Loss) {
        (self.bytes, self.packets, self.loss) = (None, None, Some(why));
    }

    pub fn reported_as(&self) -> Option<Meaning> {
        self.meanings[0].or(self.meanings[1])
    }

    pub fn has_a_final_total(&self) -> bool {
        self.final_totals().contains(&true)
    }

    /// Of bytes and of packets.
    fn final_totals(&self) -> [bool; 2] {
        self.meanings.map(|meaning| meaning == Some(Meaning::Final))
    }

    /// For a flow that an older listener may have counted in part. Returns whether that takes a count from it.
    pub fn leave_out_final_totals(&mut self) -> bool {
        self.is_counted_in_part = true;
        let counts = self.final_totals().into_iter().zip([&mut self.bytes, &mut self.packets]);
        counts.filter(|(is_final, _)| *is_final).filter_map(|(_, count)| count.take()).count() > 0
    }

    /// The bytes and packets that lack only a rate. A table with no other place for them gets these as its counts, beside
    /// their `sampling` of 0.
    pub fn unscaled(&self) -> [Option<i64>; 2] {
        let would_count = self.meanings.map(|meaning| match meaning {
            Some(Meaning::Delta) => true,
            Some(Meaning::Final) => !self.is_counted_in_part,
            Some(Meaning::Total | Meaning::Update | Meaning::Idle) | None => false,
        });
        let reported = [self.reported_bytes, self.reported_packets];
        [0, 1].map(|unit| reported[unit].filter(|_| self.sampling == 0 && would_count[unit]))
    }

    /// Whether its counts are left to the record that ends it.
    pub fn is_deferred(&self) -> bool {
        self.loss.is_none() && matches!(self.reported_as(), Some(Meaning::Total | Meaning::Update))
    }
}
