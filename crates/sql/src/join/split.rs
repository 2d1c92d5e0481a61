//! Splits a job whose maps are large into several jobs, each for a range of the join's keys.
//!
//! Such a map takes many times its packed size where it is evaluated. So a large look-up table costs more scans, one
//! after another, and not more memory.

use aggregate::Job;
use expr::{Error, Expr, Map, Node, Op, Result, ValueType};

/// What the maps of one job should take on the wire.
const PART_BYTES: usize = 1 << 20;
/// What they may take if they cannot be split, as when one string is long.
const MOST_BYTES: usize = 8 << 20;
/// A longer map is split however well it would compress, since packing and unpacking it would take too much memory.
const MOST_ENTRIES: usize = 1 << 20;
/// Likewise one that would take more memory than this to pack.
const MOST_ROOM: usize = 96 << 20;
/// A split helps only the maps of one join, and only if their values are of even length.
const SPLITS: usize = 2;

/// Every row of the job is in just one of them.
pub(super) fn split(job: Job) -> Result<Vec<Job>> {
    let mut jobs = vec![job];
    for _ in 0..SPLITS {
        jobs = jobs.into_iter().map(split_once).collect::<Result<Vec<_>>>()?.concat();
    }
    for job in &jobs {
        if lookups(job)?.iter().map(|lookup| lookup.bytes).sum::<usize>() > MOST_BYTES {
            return Err(Error::JoinTooLarge);
        }
    }
    Ok(jobs)
}

struct Lookup<'a> {
    map: &'a Map,
    key: &'a [Expr],
    bytes: usize,
}

fn lookups(job: &Job) -> Result<Vec<Lookup<'_>>> {
    let (mut pending, mut found) = (job.expressions().collect::<Vec<_>>(), Vec::new());
    while let Some(expr) = pending.pop() {
        if let Node::Apply(Op::Lookup(map), key) = &expr.node
            && let Some(entries) = map.known_len()
        {
            let bytes = match (entries / (MOST_ENTRIES + 1), map.room_to_pack() / MOST_ROOM) {
                (0, 0) => map.packed_bytes()?,
                (_, 0) => entries * (2 * PART_BYTES / MOST_ENTRIES),
                _ => map.room_to_pack() / (MOST_ROOM / 4) * PART_BYTES,
            };
            found.push(Lookup { map, key, bytes });
        }
        pending.extend(expr.operands());
    }
    Ok(found)
}

/// By the key of its largest map.
fn split_once(job: Job) -> Result<Vec<Job>> {
    let all = lookups(&job)?;
    let Some(largest) = all.iter().max_by_key(|lookup| lookup.bytes) else { return Ok(vec![job]) };
    let bytes: usize = all.iter().filter(|lookup| lookup.key == largest.key).map(|lookup| lookup.bytes).sum();
    // Parts are made smaller than they must be, since they compress less well.
    let cuts =
        if bytes > PART_BYTES { largest.map.cuts(1 + bytes * 5 / 4 / PART_BYTES)? } else { Vec::new() };
    if cuts.is_empty() {
        return Ok(vec![job]);
    }
    let starts = [&[][..]].into_iter().chain(cuts.iter().copied());
    let ends = cuts.iter().copied().map(Some).chain([None]);
    starts.zip(ends).map(|(start, end)| Part { of: largest, start, end }.job(&job)).collect()
}

/// The rows whose key is from `start` on, and before `end`. The last part also has the rows with no key, and those
/// whose key cannot be computed. That is an error only if the job itself gets as far as the key.
struct Part<'a> {
    of: &'a Lookup<'a>,
    start: &'a [u8],
    end: Option<&'a [u8]>,
}

impl Part<'_> {
    fn job(&self, whole: &Job) -> Result<Job> {
        let mut job = whole.clone();
        let measured = job
            .measures
            .iter_mut()
            .flat_map(|measure| measure.argument.iter_mut().chain(&mut measure.filter));
        job.keys.iter_mut().chain(&mut job.filters).chain(measured).try_for_each(|expr| self.trim(expr))?;
        // It must guard the filters that were trimmed, and be guarded by those before them.
        let untrimmed =
            job.filters.iter().zip(&whole.filters).take_while(|(part, whole)| part == whole).count();
        job.filters.insert(untrimmed, self.test()?);
        Ok(job)
    }

    fn test(&self) -> Result<Expr> {
        let or_null = |key: &Expr| match key.can_fail() {
            true => Expr::apply(key.ty, Op::OrNull, vec![key.clone()]),
            false => key.clone(),
        };
        let within = |keys| {
            Ok::<_, Error>(Expr::apply(
                ValueType::Boolean,
                Op::Lookup(self.of.map.test_for(keys)?),
                self.of.key.iter().map(or_null).collect(),
            ))
        };
        match self.end {
            Some(end) => within(self.start..end),
            None => Ok(Expr::apply(ValueType::Boolean, Op::IsNull, vec![within(&[]..self.start)?])),
        }
    }

    fn trim(&self, expr: &mut Expr) -> Result<()> {
        let Node::Apply(op, operands) = &mut expr.node else { return Ok(()) };
        if let Op::Lookup(map) = op
            && map.known_len().is_some()
            && operands == self.of.key
            && map.is_by_address()? == self.of.map.is_by_address()?
        {
            *map = map.part(self.start, self.end)?;
        }
        operands.iter_mut().try_for_each(|operand| self.trim(operand))
    }
}
