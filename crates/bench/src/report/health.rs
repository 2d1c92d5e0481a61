//! What the cluster's status said, and how long repair took by that.

use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct Health {
    pub at_seconds: f64,
    pub peers_up: u64,
    pub stripes: u64,
    pub degraded: u64,
    pub unreadable: u64,
    pub rollups_pending: u64,
    pub mirrors_pending: u64,
    pub leader: Option<String>,
}

/// A time throughout which some stripes were degraded.
#[derive(Debug, Default, Serialize)]
pub struct Spell {
    pub from_seconds: f64,
    pub to_seconds: f64,
    /// If not, it lasted until the last sample.
    pub repaired: bool,
    pub most_degraded: u64,
    pub most_unreadable: u64,
}

impl Spell {
    pub fn seconds(&self) -> f64 {
        self.to_seconds - self.from_seconds
    }
}

pub fn degraded_spells(samples: &[Health]) -> Vec<Spell> {
    let mut spells: Vec<Spell> = Vec::new();
    for sample in samples {
        if sample.degraded > 0 && spells.last().is_none_or(|spell| spell.repaired) {
            spells.push(Spell { from_seconds: sample.at_seconds, ..Spell::default() });
        }
        if let Some(spell) = spells.last_mut().filter(|spell| !spell.repaired) {
            (spell.to_seconds, spell.repaired) = (sample.at_seconds, sample.degraded == 0);
            spell.most_degraded = spell.most_degraded.max(sample.degraded);
            spell.most_unreadable = spell.most_unreadable.max(sample.unreadable);
        }
    }
    spells
}
