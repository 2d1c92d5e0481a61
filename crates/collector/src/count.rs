//! What a record's counts mean, and which of them go into `bytes` and `packets`.
//!
//! Rows are summed, so each byte may count in one row only. A delta counts where it is reported. A running total counts in
//! the record that ends its flow. A flow ends once, so no listener has to remember a flow, and it cannot matter which
//! listener hears which report, or in what order. What a record said is stored beside, whether it counts or not.

use crate::counters::Loss;
use crate::rate::Rate;
use crate::record::Flow;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// Since the flow's last report.
    Delta,
    /// Since the start of a flow that is not said to have ended.
    Total,
    /// Of a whole flow, which has ended.
    Final,
    /// A firewall's delta, which the connection's last record will include.
    Update,
}

impl Meaning {
    pub fn name(self) -> &'static str {
        match self {
            Self::Delta => "delta",
            Self::Total => "total",
            Self::Final => "final",
            Self::Update => "update",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Count {
    pub value: u64,
    pub meaning: Meaning,
}

/// Of bytes and of packets.
pub type Counts = [Option<Count>; 2];

impl Count {
    pub fn delta(value: u64) -> Self {
        Self { value, meaning: Meaning::Delta }
    }

    pub fn stored(self) -> Result<i64, Loss> {
        self.value.try_into().or(Err(Loss::Malformed))
    }
}

impl Flow {
    /// A final total counts only if `is_new`, which says that no part of this flow can have been counted.
    pub fn set_counts(&mut self, counts: Counts, rate: Option<Rate>, is_new: bool) -> Result<(), Loss> {
        self.sampling = rate.map_or(Ok(0), |rate| rate.scale(1))?;
        self.reported_as = counts.iter().flatten().next().map(|count| count.meaning);
        let columns =
            [(&mut self.bytes, &mut self.reported_bytes), (&mut self.packets, &mut self.reported_packets)];
        for (count, (counted, reported)) in counts.into_iter().zip(columns) {
            let Some(count) = count else { continue };
            *reported = Some(count.stored()?);
            match (rate, count.meaning) {
                (None, _) => self.loss = Some(Loss::NoRate),
                (Some(_), Meaning::Total | Meaning::Update) => {}
                (Some(_), Meaning::Final) if !is_new => self.loss = Some(Loss::BeforeUpgrade),
                (Some(rate), Meaning::Delta | Meaning::Final) => *counted = Some(rate.scale(count.value)?),
            }
        }
        Ok(())
    }

    /// Whether its counts are left to the record that ends it.
    pub fn is_deferred(&self) -> bool {
        self.loss.is_none() && matches!(self.reported_as, Some(Meaning::Total | Meaning::Update))
    }
}
