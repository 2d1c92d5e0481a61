//! The nine ways to write a sampling rate. Exporters fill in several at once, and leave zeros or halves in the others.

use crate::parse::netflow::fields::{Field, Fields};
use crate::rate::Rate;

/// One of these is in every record that gives a rate of packets, unless that is a range of hashes.
const OF_A_RATE: [Field; 6] = [
    Field::SamplingInterval,
    Field::SamplerRandomInterval,
    Field::SamplingPacketInterval,
    Field::SamplingTimeInterval,
    Field::SamplingSize,
    Field::SamplingProbability,
];
const CERTAIN: u64 = 1 << 62;
/// One packet in so many is no real rate, but a number with its bytes swapped.
const TOO_SPARSE: u64 = 1 << 24;

/// What a record has in its fields for a rate.
pub enum Written {
    Rate(Rate),
    Nonsense,
    /// Exporters that sample leave them too.
    Zeros,
}

impl Written {
    pub fn rate(self) -> Option<Rate> {
        match self {
            Self::Rate(rate) => Some(rate),
            Self::Nonsense | Self::Zeros => None,
        }
    }
}

/// As [`read`], for a flow's own record.
pub fn in_flow(fields: &Fields) -> Option<Written> {
    // RouterOS 6 is reported to send this field little-endian, which makes any usual rate a multiple of 65,536.
    let may_be_swapped = |interval: u64| interval > 0 && interval.is_multiple_of(1 << 16);
    match fields.number(&[Field::SamplingInterval]).is_some_and(may_be_swapped) {
        true => Some(Written::Nonsense),
        false => read(fields),
    }
}

/// `None` if the record has no field for a rate.
pub fn read(fields: &Fields) -> Option<Written> {
    let number = |name| fields.number::<u64>(&[name]);
    let positive = |name| number(name).filter(|&number| number > 0);
    let one_in = |name| positive(name).map(|of| (1, of));
    let taken_and_skipped = |taken, skipped| {
        let (taken, skipped) = positive(taken).zip(number(skipped))?;
        Some((taken, taken.saturating_add(skipped)))
    };
    // The first four are in the order of IPFIX's numbers for their algorithms.
    let forms = [
        taken_and_skipped(Field::SamplingPacketInterval, Field::SamplingPacketSpace),
        taken_and_skipped(Field::SamplingTimeInterval, Field::SamplingTimeSpace),
        positive(Field::SamplingSize).zip(number(Field::SamplingPopulation)),
        probability(fields).filter(|&it| it != 0.0).map(|it| ((it * CERTAIN as f64) as u64, CERTAIN)),
        one_in(Field::SamplingInterval),
        one_in(Field::SamplerRandomInterval),
        taken_and_skipped(Field::SamplingFlowInterval, Field::SamplingFlowSpacing),
        taken_and_skipped(Field::FlowSamplingTimeInterval, Field::FlowSamplingTimeSpacing),
        share_of_hashes(fields),
    ];
    if forms.iter().all(Option::is_none) && !fields.forward.iter().any(|(name, _)| OF_A_RATE.contains(name)) {
        return None;
    }
    let samples = |&(taken, of): &(u64, u64)| taken != of;
    let named = fields
        .number(&[Field::SelectorAlgorithm])
        .and_then(|it: usize| *forms[..4].get(it.checked_sub(1)?)?);
    let mut given = Vec::from_iter(forms.into_iter().flatten());
    if let Some(named) = named.filter(samples) {
        given = vec![named];
    } else if given.iter().any(samples) {
        given.retain(samples);
    } else if given.is_empty() {
        // Without the packets that are skipped, IOS XR means one in so many.
        given.extend(one_in(Field::SamplingPacketInterval));
    }
    let mut rates =
        given.into_iter().map(|(taken, of)| Rate::new(taken, of).filter(|_| of / taken < TOO_SPARSE));
    Some(match rates.next() {
        Some(Some(first)) if rates.all(|it| it.is_some_and(|it| it.agrees_with(first))) => {
            Written::Rate(first)
        }
        None if OF_A_RATE.into_iter().all(|name| positive(name).is_none()) => Written::Zeros,
        _ => Written::Nonsense,
    })
}

/// A selector keeps one or more ranges of all the values of its hash (RFC 5476, 6.5.2.6).
fn share_of_hashes(fields: &Fields) -> Option<(u64, u64)> {
    /// The algorithms that sample otherwise, or filter by a property.
    const WITHOUT_A_HASH: std::ops::RangeInclusive<u16> = 1..=5;
    if fields.number(&[Field::SelectorAlgorithm]).is_some_and(|it| WITHOUT_A_HASH.contains(&it)) {
        return None;
    }
    let size = |(least, most): (u64, u64)| Some(u128::from(most.checked_sub(least)?) + 1);
    let most = fields.number(&[Field::HashOutputRangeMax]).filter(|&most| most > 0)?;
    let all = size((fields.number(&[Field::HashOutputRangeMin]).unwrap_or(0), most))?;
    let ranges = fields.each(Field::HashSelectedRangeMin).zip(fields.each(Field::HashSelectedRangeMax));
    let kept: u128 = ranges.filter(|&(_, most)| most > 0).map(size).sum::<Option<_>>()?;
    let [kept, all] = [kept, all].map(|count| u64::try_from(count >> u32::from(all > u64::MAX.into())).ok());
    kept.filter(|&kept| kept > 0).zip(all)
}

fn probability(fields: &Fields) -> Option<f64> {
    let bytes = fields.bytes(Field::SamplingProbability)?;
    let single = || Some(f32::from_be_bytes(bytes.try_into().ok()?).into());
    bytes.try_into().ok().map(f64::from_be_bytes).or_else(single)
}
