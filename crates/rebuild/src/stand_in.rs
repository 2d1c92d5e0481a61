//! A stand-in's work: it answers for a holder that is out, from its mirrors, from what it has kept, or by rebuilding.

use std::collections::BTreeMap;

use layout::{ColumnId, Symbols, Values};
use pack::Selection;

use crate::cache::Key;
use crate::decode::Order;
use crate::describe::Shape;
use crate::gather::{Errand, Purpose};
use crate::lanes::{Strings, Want, picked};
use crate::show::{Show, Shown, is_kept};
use crate::{BATCHES_AT_ONCE, Context, ReadError, Reader, Result, WAIT_FOR_ROOM, turns};

/// A batch whose replies may take more than this counts as several.
const TURN_BYTES: usize = 32 << 20;
/// One whose replies take less does not wait behind others: it is a dashboard's.
const SMALL_BYTES: usize = 1 << 20;
/// With more of long strings on their way to it, a stand-in would have no room for the reply that another is waiting for.
const MOST_LONG_STRINGS: usize = 48 << 20;

impl Reader {
    /// Rebuilds the slice here. For another peer, it is then cut down to the rows that were asked for.
    pub(crate) async fn stand_in(
        &self,
        context: &Context,
        errand: &Errand,
        request: &Show,
        shapes: &[Shape],
        for_self: bool,
    ) -> Result<Vec<Vec<Shown>>> {
        let fits =
            |(rows, shape): (&Option<Selection>, &Shape)| rows.iter().all(|rows| rows.len() == shape.lines());
        if !request.rows.iter().zip(shapes).all(fits) {
            return Err(ReadError::Inconsistent);
        }
        // A step of this peer's own asks only for what it has not found in its mirrors.
        let mirrored =
            if for_self { BTreeMap::new() } else { self.take_from_mirrors(errand, request, shapes).await };
        let stripes = self.rebuild_slice(context, errand, request, shapes, mirrored).await?;
        if for_self || request.rows.iter().all(Option::is_none) {
            return Ok(stripes
                .into_iter()
                .map(|columns| columns.into_iter().map(Shown::Lanes).collect())
                .collect());
        }
        let (table, request, shapes) = (context.table.clone(), request.clone(), shapes.to_vec());
        let cut = move || {
            let stripe = |(stripe, columns): (usize, Vec<Symbols>)| {
                let show = |(symbols, &column)| match &request.rows[stripe] {
                    None => Ok(Shown::Lanes(symbols)),
                    Some(rows) => Ok(Shown::Rows(Values::read(
                        &table,
                        column,
                        &symbols,
                        &*shapes[stripe].directory()?,
                        rows,
                    )?)),
                };
                columns.into_iter().zip(&request.columns).map(show).collect()
            };
            stripes.into_iter().enumerate().map(stripe).collect()
        };
        self.host.compute(errand.purpose.priority(), cut).await
    }

    /// By stripe, then by column: from what is in `have`, from the cache, from another query's rebuild, or rebuilt now.
    async fn rebuild_slice(
        &self,
        context: &Context,
        errand: &Errand,
        request: &Show,
        shapes: &[Shape],
        mut have: BTreeMap<Key, Symbols>,
    ) -> Result<Vec<Vec<Symbols>>> {
        let target = request.slice.position();
        let key = |stripe: usize, column: ColumnId| (context.scan.stripes[stripe], target, column);
        let keys_of = |stripe| request.columns.iter().map(move |&column| (key(stripe, column), stripe));
        let keys: BTreeMap<_, _> = (0..shapes.len()).flat_map(keys_of).collect();
        let mut claims = BTreeMap::new();
        let mut lacking: BTreeMap<usize, Vec<ColumnId>> = BTreeMap::new();
        for (key, stripe) in keys {
            let rows = request.rows[stripe].as_ref();
            let cached = match have.remove(&key).or_else(|| self.cache.get(&key, rows)) {
                None if errand.purpose == Purpose::Query
                    && rows.is_none_or(|rows| is_kept(rows) && !request.excepted) =>
                {
                    self.cache
                        .get_or_claim(key, rows)
                        .await
                        .map_err(|claim| claims.insert(key, (claim, rows)))
                        .ok()
                }
                cached => cached,
            };
            match cached {
                Some(symbols) => drop(have.insert(key, symbols)),
                None => lacking.entry(stripe).or_default().push(key.2),
            }
        }
        if !lacking.is_empty() {
            let want = |(&stripe, columns): (&usize, &Vec<_>)| Want {
                columns: columns.clone(),
                rows: request.rows[stripe].clone(),
                strings: Strings::WithBytes,
            };
            let order = Order {
                context: context.of_stripes(lacking.keys().copied()),
                family: context.table.schema.column(request.columns[0]).family,
                target,
                shapes: lacking.keys().map(|&stripe| shapes[stripe].clone()).collect(),
                wants: lacking.iter().map(want).collect(),
            };
            let rebuilt = self.rebuild(order, errand, request.excepted).await?;
            for ((stripe, columns), symbols) in lacking.into_iter().zip(rebuilt) {
                have.extend(columns.into_iter().map(|column| key(stripe, column)).zip(symbols));
            }
            claims.into_iter().for_each(|(key, (claim, rows))| claim.fulfil(&have[&key], rows));
        }
        Ok((0..shapes.len())
            .map(|stripe| keys_of(stripe).map(|(key, _)| have[&key].clone()).collect())
            .collect())
    }

    /// Enough of each column for the rows that were asked for. What cannot be read is left out.
    async fn take_from_mirrors(
        &self,
        errand: &Errand,
        request: &Show,
        shapes: &[Shape],
    ) -> BTreeMap<Key, Symbols> {
        let mut found = Vec::new();
        for (stripe, shape) in shapes.iter().enumerate() {
            let Shape::Own(own) = shape else { continue };
            let mirror = |&column| Some((stripe, column, own.mirror(request.slice, column)?));
            found.extend(request.columns.iter().filter_map(mirror));
        }
        if found.is_empty() {
            return BTreeMap::new();
        }
        let (rows, position) = (request.rows.clone(), request.slice.position());
        let read = move |(stripe, column, mirror): (usize, ColumnId, store::Fragment)| {
            let symbols = match &rows[stripe] {
                Some(rows) => mirror.symbols_of(column, rows, mirror.directory().ok()?.has_heap(column)).ok(),
                None => picked(&mirror, &[column], None, Strings::WithBytes)?.pop(),
            };
            Some(((*mirror.name(), position, column), symbols?))
        };
        self.host
            .compute(errand.purpose.priority(), move || found.into_iter().filter_map(read).collect())
            .await
    }

    /// Rebuilds a position, in the only way that the table's families allow: here, or at a helper that is free sooner.
    pub(crate) async fn rebuild(
        &self,
        order: Order,
        errand: &Errand,
        excepted: bool,
    ) -> Result<Vec<Vec<Symbols>>> {
        // Background work is throttled by its caller, and must not hold a turn while it waits behind queries.
        let long_strings = if errand.purpose == Purpose::Repair { 0 } else { order.bytes_of_long_strings() };
        let bytes = order.bytes_in_flight() + long_strings;
        let is_too_long = long_strings > MOST_LONG_STRINGS;
        let (turns, due) = (bytes.div_ceil(TURN_BYTES).clamp(1, BATCHES_AT_ONCE), turns::due(errand.behind));
        let mut turn = None;
        while turn.is_none() && errand.purpose == Purpose::Query && bytes >= SMALL_BYTES {
            tokio::select! {
                biased;
                taken = self.turns.take(turns, due) => turn = Some(taken),
                helper = self.helper_for(&order, errand), if !errand.is_relief && !is_too_long => {
                    if let Some(rebuilt) = self.relieved_by(helper, &order, errand).await {
                        return Ok(rebuilt);
                    }
                }
            }
        }
        // A ring brings a tenth of the bytes, a few MiB at a time.
        if is_too_long {
            return self.ring(order, errand, excepted).await;
        }
        let room = self.host.memory().room(bytes.min(TURN_BYTES / 2) + long_strings, WAIT_FOR_ROOM).await;
        // No load of queries may stop repair.
        if room.is_err() && errand.purpose != Purpose::Repair {
            return Err(ReadError::NoRoom);
        }
        // The replies come in one piece, and scans must not take their room meanwhile.
        let _reserved = self.host.memory().reserve(long_strings);
        match order.context.table.schema.diagonal().families() {
            2 => self.ring(order, errand, excepted).await,
            _ => self.decode_in_parts(order, errand).await,
        }
    }
}
