//! Rules out rows of a lost slice that cannot have a sought value, before any of it is rebuilt.
//!
//! Members send the stand-in their symbols modulo small primes ([`code::Sieve`]), and about one line in thirty is left. That is
//! less than the symbols that it would be sent otherwise, and goes only to a slot that may decode the family (invariant 1).
//!
//! A row is dropped only on like replies from all the sieve's terms (invariant 5). Whatever goes wrong leaves rows in.

use std::sync::Arc;

use code::{Modulus, Sieve, Term};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use host::Priority;
use layout::{ColumnId, Family, Lane, Part, Position, Slice, Slot, SlotSet, TextKey, Type};
use net::{PeerId, Request};
use pack::{Packed, Selection};
use serde::{Deserialize, Serialize};
use store::Fragment;
use tokio::time::{Instant, sleep_until};

use crate::encoded::Encoded;
use crate::gather::{Errand, Purpose};
use crate::scan::{ByStripe, Stamp, Stamped, digest_of};
use crate::slice::BATCH_STRIPES;
use crate::{BATCHES_AT_ONCE, Context, Fetching, ReadError, Reader, Result, Scan};

/// Fewer lines are rebuilt sooner than a round trip is made.
const FEWEST_LINES: usize = 1 << 14;
/// A member's reply to a batch is then about 200 kB.
const BATCH_LINES: usize = 1 << 19;
/// Residues worked out at a time.
const CHUNK: usize = 1024;
/// Once half the members have replied, the rest get so many times as long.
const PATIENCE: u32 = 4;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Residues {
    scan: Scan,
    column: ColumnId,
    /// One for each stripe: `None` for every line.
    rows: Encoded<Vec<Option<Selection>>>,
    modulus: u8,
}

impl Request for Residues {
    /// Of the column's low lane.
    type Reply = ByStripe<Packed>;
    const NAME: &'static str = "rebuild.residues";
}

/// One search of a lost slice.
struct Search<'a> {
    reader: &'a Reader,
    context: &'a Context,
    column: ColumnId,
    family: Family,
    target: Position,
    own: Position,
    sought: Arc<[i64]>,
}

/// Each stripe's place in the scan, with its rows. Those are as long as the stripe.
type Batch = Vec<(usize, Selection)>;

impl Reader {
    /// Deselects some of the rows whose low symbol in `column` is none of those `sought`, if this peer would have to rebuild
    /// them. It says whether it stood in.
    pub async fn sift(
        &self,
        scan: &Scan,
        slice: Slice,
        column: ColumnId,
        sought: &[i64],
        rows: &mut [Selection],
        Fetching { avoid, uses_mirrors, .. }: Fetching,
    ) -> Result<bool> {
        let context = &self.context(scan, None).await?;
        let (schema, errand) = (&context.table.schema, Errand { avoid, ..Errand::default() });
        let family = context.families_of(&[column])?.iter().next().ok_or(ReadError::Inconsistent)?;
        let Some(slot) = self.standing_in(context, &errand, family, slice) else { return Ok(false) };
        // The time is stored less its zone's start.
        if schema.time() == Some(column) || rows.len() != scan.stripes.len() {
            return Ok(false);
        }
        let (target, mut left) = (slice.position(), Batch::new());
        let had_rows = rows.iter().any(|rows| !rows.is_empty());
        for (stripe, fragment) in self.own_fragments(context).enumerate() {
            let (key, rows) = ((scan.stripes[stripe], target, column), &rows[stripe]);
            if fragment.is_some_and(|fragment| fragment.lines() == rows.len())
                && !rows.is_empty()
                && self.cache.get(&key, Some(rows)).is_none()
                && !(uses_mirrors && self.has_mirror(&key.0, slice, column))
            {
                left.push((stripe, rows.clone()));
            }
        }
        if is_wide(schema.column(column).ty, sought) && count(&left) >= FEWEST_LINES {
            let (own, sought) = (schema.diagonal().position(family, slot), sought.into());
            let search = Search { reader: self, context, column, family, target, own, sought };
            let out = Slot::all().filter(|&slot| self.doubts(scan, &errand, slot)).collect();
            search.run(left, out, rows).await;
        }
        Ok(had_rows)
    }

    pub(crate) async fn serve_residues(self, from: PeerId, request: Residues) -> ByStripe<Packed> {
        let context = self.context(&request.scan, Some(from)).await?;
        context.check_decoder(from, context.families_of(&[request.column])?)?;
        let modulus = Modulus::new(request.modulus).ok_or(ReadError::Inconsistent)?;
        let fragments: Vec<_> = self.own_fragments(&context).collect();
        let lines = fragments.iter().flatten().map(Fragment::lines).sum();
        let _room = self.room_for_reply(lines, Purpose::Query).await?;
        let read = move || {
            let (asked, lane) = (digest_of(&request), Lane { column: request.column, part: Part::Low });
            let part = |(fragment, rows): (Option<Fragment>, &Option<Selection>)| {
                let fragment = fragment?;
                let residues = residues_of(&fragment, lane, rows.as_ref(), modulus)?;
                Some(Stamped::new(Stamp::of(request.scan.group, asked, &fragment), residues))
            };
            fragments.into_iter().zip(request.rows.iter()).map(part).collect()
        };
        Ok(self.host.compute(Priority::Urgent, read).await)
    }
}

/// Whether the column's symbols are likely to be much wider than their residues. Labels are not, and a string on the heap
/// has only its length for a tag.
fn is_wide(ty: Type, sought: &[i64]) -> bool {
    match ty {
        Type::Boolean | Type::SmallInt => false,
        Type::Varchar => sought.iter().all(|&tag| TextKey::Tag(tag).ipv4().is_some()),
        _ => true,
    }
}

fn count(batch: &[(usize, Selection)]) -> usize {
    batch.iter().map(|(_, rows)| rows.count()).sum()
}

fn residues_of(
    fragment: &Fragment,
    lane: Lane,
    rows: Option<&Selection>,
    modulus: Modulus,
) -> Option<Packed> {
    let (lines, mut symbols, mut residues) = (fragment.lines(), Vec::new(), Vec::new());
    if let Some(rows) = rows {
        (rows.len() == lines).then_some(())?;
        let lane = fragment.excerpts(&[lane], rows).ok()?.pop()?;
        if !lane.is_zero() {
            (lane.len() >= lines).then(|| lane.select(rows, &mut symbols))?;
            modulus.reduce(&symbols, &mut residues);
        }
    } else {
        let lane = fragment.lane(lane).ok().filter(|lane| lane.len() >= lines)?;
        residues.reserve(lines);
        for start in (0..lines).step_by(CHUNK) {
            symbols.clear();
            lane.decode(start..lines.min(start + CHUNK), &mut symbols);
            modulus.reduce(&symbols, &mut residues);
        }
    }
    Some(Packed::encode_narrow(&residues))
}

impl Search<'_> {
    /// Narrows `rows` in the stripes that are `left`. It begins with a few lines, and stops if the value proves common.
    async fn run(&self, mut left: Batch, mut out: SlotSet, rows: &mut [Selection]) {
        let (mut sieve, mut running) = (self.sieve(out), FuturesUnordered::new());
        let (mut sifted, mut passed) = (0, 0);
        loop {
            let (at_once, lines) =
                if sifted == 0 { (1, FEWEST_LINES) } else { (BATCHES_AT_ONCE, BATCH_LINES) };
            while let Some(sieve) = sieve.as_ref().filter(|_| 5 * passed <= 2 * sifted)
                && running.len() < at_once
                && !left.is_empty()
            {
                let mut batch = Batch::new();
                let mut taken = 0;
                while let Some(stripe) = left.pop_if(|_| taken < lines && batch.len() < BATCH_STRIPES) {
                    taken += stripe.1.count();
                    batch.push(stripe);
                }
                running.push(self.narrow(sieve.clone(), batch));
            }
            match running.next().await {
                Some(Ok(narrowed)) => {
                    for (stripe, mut passing) in narrowed {
                        (sifted, passed) = (sifted + rows[stripe].count(), passed + passing.count());
                        passing.shed();
                        rows[stripe] = passing;
                    }
                }
                Some(Err((failed, batch))) => {
                    out = out.union(failed);
                    sieve = self.sieve(out);
                    left.extend(batch);
                }
                None => return,
            }
        }
    }

    fn slot(&self, position: Position) -> Slot {
        self.context.table.schema.diagonal().slot(self.family, position)
    }

    fn sieve(&self, out: SlotSet) -> Option<Sieve> {
        Sieve::new(self.target, self.own, |position| out.contains(self.slot(position)), self.sought.len())
    }

    /// The rows that pass, or else the members that failed and the batch as it was.
    async fn narrow(&self, sieve: Sieve, batch: Batch) -> Result<Batch, (SlotSet, Batch)> {
        // Nearly all lines are sent sooner than they are picked.
        let asked = |rows: &Selection| (rows.count() * 4 < rows.len() * 3).then(|| rows.clone());
        let asked = Encoded::new(Vec::from_iter(batch.iter().map(|(_, rows)| asked(rows))));
        let terms = match self.gather(&sieve, &batch, &asked).await {
            Ok(terms) => terms,
            Err(failed) => return Err((failed, batch)),
        };
        let sought = self.sought.clone();
        let narrow = move || {
            let (mut batch, mut sums, mut residues) = (batch, Vec::new(), Vec::new());
            for (place, ((_, rows), asked)) in batch.iter_mut().zip(asked.iter()).enumerate() {
                sums.clear();
                sums.resize(asked.as_ref().map_or(rows.len(), Selection::count), 0);
                for (start, sums) in (0..).step_by(4 * CHUNK).zip(sums.chunks_mut(4 * CHUNK)) {
                    for (term, lanes) in terms.iter().filter(|(_, lanes)| !lanes[place].is_zero()) {
                        residues.clear();
                        lanes[place].decode_narrow(start..start + sums.len(), &mut residues);
                        term.add(&residues, sums);
                    }
                }
                let passing = sieve.passing(&sums, &sought);
                match asked {
                    Some(_) => rows.narrow(&passing),
                    None => rows.and(&Selection::from_words(passing, rows.len())),
                }
            }
            batch
        };
        Ok(self.reader.host.compute(Priority::Urgent, narrow).await)
    }

    /// Each term's residues by stripe, or else members that failed, stalled or lag far behind.
    async fn gather(
        &self,
        sieve: &Sieve,
        batch: &Batch,
        rows: &Encoded<Vec<Option<Selection>>>,
    ) -> Result<Vec<(Term, Vec<Packed>)>, SlotSet> {
        let Reader { net, turns, .. } = self.reader;
        let (_turn, started) = (turns.take(1, crate::turns::due(0)).await, Instant::now());
        let scan = &self.context.of_stripes(batch.iter().map(|(stripe, _)| *stripe)).scan;
        let ask = |&term: &Term| {
            let (slot, modulus) = (self.slot(term.position), term.modulus.get());
            let request = Residues { scan: scan.clone(), column: self.column, rows: rows.clone(), modulus };
            let (asked, peer) = (digest_of(&request), scan.member(slot));
            let open = move |(place, part): (usize, Option<Stamped<Packed>>)| {
                let lines = batch.get(place)?.1.len();
                let residues =
                    part?.open(|_| Stamp::new(scan.group, slot, asked, &scan.stripes[place], lines))?;
                let count = rows[place].as_ref().map_or(lines, Selection::count);
                (residues.is_zero() || residues.len() == count).then_some(residues)
            };
            let call = async move {
                let reply = tokio::select! {
                    biased;
                    reply = net.call(peer, request) => reply.ok()?.ok()?,
                    () = net.stalled(peer) => return None,
                };
                let lanes: Vec<_> = reply.into_iter().enumerate().map(open).collect::<Option<_>>()?;
                (lanes.len() == batch.len()).then_some((term, lanes))
            };
            call.map(move |reply| (slot, reply))
        };
        let mut calls: FuturesUnordered<_> = sieve.terms().iter().map(ask).collect();
        let mut awaited: SlotSet = sieve.terms().iter().map(|term| self.slot(term.position)).collect();
        let (mut terms, mut lagging_at) = (Vec::new(), started + crate::gather::LONGEST_CALL);
        loop {
            let next = tokio::select! {
                biased;
                next = calls.next() => next,
                () = sleep_until(lagging_at) => return Err(awaited),
            };
            let Some((slot, reply)) = next else { return Ok(terms) };
            terms.push(reply.ok_or([slot].into_iter().collect::<SlotSet>())?);
            awaited.remove(slot);
            // A slow disk answers pings. It shows only against the other members.
            if terms.len() == sieve.terms().len().div_ceil(2) {
                lagging_at = Instant::now() + started.elapsed().max(net.timeout()) * PATIENCE;
            }
        }
    }
}
