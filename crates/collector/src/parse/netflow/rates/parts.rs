//! The parts of an exporter to which a rate may be limited, beside a sampler, an input interface and a template.

use serde::{Deserialize, Serialize};

use crate::parse::netflow::fields::{Field, Fields};

/// IANA's numbers of the output interface, the direction, the observation point, the line card, the port, the metering
/// process and the selection sequence.
const PARTS: [u16; 7] = [14, 61, 138, 141, 142, 143, 301];

/// Each with its field's number.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Parts(Box<[(u16, u64)]>);

impl Parts {
    pub fn of(options: &Fields) -> Self {
        Self(PARTS.into_iter().filter_map(|part| Some((part, value(options, part)?))).collect())
    }

    /// How many of them the flow names. `None` if it names another line card, say.
    pub fn named_by(&self, flow: &Fields) -> Option<usize> {
        let mut named = self.0.iter().filter_map(|&(part, own)| Some(value(flow, part)? == own));
        named.try_fold(0, |count, is_the_same| is_the_same.then_some(count + 1))
    }
}

fn value(fields: &Fields, part: u16) -> Option<u64> {
    fields.number(&[Field::from(part)])
}
