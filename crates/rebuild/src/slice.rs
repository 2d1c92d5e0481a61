//! Brings some columns of one slice within this peer's reach.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use futures::{StreamExt, stream};
use layout::{ColumnId, Directory, Lane, Part, Slice, SlotSet, Symbols, Table, Values};
use net::PeerId;
use pack::Selection;

use crate::describe::Shape;
use crate::encoded::Encoded;
use crate::gather::{Errand, Help};
use crate::lanes::Width;
use crate::room::{RoomToRead, has_text};
use crate::show::{Show, Shown, is_dense, is_rebuilt_whole, stand_in_of};
use crate::{BATCHES_AT_ONCE, Context, Local, ReadError, Reader, Result, Scan, WAIT_FOR_ROOM, lacking};

/// A batch ends at this many stripes, or once it has this many symbols. A stand-in receives ten times those.
pub(crate) const BATCH_STRIPES: usize = 64;
pub(crate) const BATCH_SYMBOLS: usize = 1 << 16;
/// A stand-in has so many batches under way: those that it rebuilds, and one for each helper.
const BATCHES_WITH_HELP: usize = BATCHES_AT_ONCE + layout::PARITY - 1;
/// A call goes on only while there is room for about this much more.
const BATCH_ROOM: usize = 8 << 20;
/// A search is long if it looks at one line in so many.
const LONG_SEARCH: usize = 16;

/// Some columns of one slice. Its methods block, so call them on the compute pool.
pub struct SliceData {
    table: Arc<Table>,
    slice: Slice,
    shapes: Vec<Option<Shape>>,
    /// What is not on this peer's disk.
    fetched: BTreeMap<(usize, ColumnId), Shown>,
    /// What this peer has in place of the holder's fragment.
    mirrors: BTreeMap<(usize, ColumnId), store::Fragment>,
    /// The rows that were asked for, of the stripes of which only those travelled.
    sparse: BTreeMap<usize, Selection>,
    rebuilt: bool,
    help: Help,
    _room: Option<RoomToRead>,
}

/// How a step's columns are to be fetched.
#[derive(Clone, Copy)]
pub struct Fetching {
    /// These members are asked last.
    pub avoid: SlotSet,
    /// With one, rebuilding takes its turn among the scans.
    pub claim: Option<flow::Claim>,
    /// More is [`ReadError::TooLarge`].
    pub most_bytes: usize,
    /// Whether this peer's mirrors are read. One that proves to be rotten fails the read with [`ReadError::Missing`].
    pub uses_mirrors: bool,
}

impl Reader {
    /// Gets `rows` of `columns`, with one selection for each stripe.
    pub async fn slice(
        &self,
        scan: &Scan,
        slice: Slice,
        columns: &[ColumnId],
        rows: &[Selection],
        Fetching { avoid, claim, most_bytes, uses_mirrors }: Fetching,
    ) -> Result<SliceData> {
        let context = self.context(scan, None).await?;
        let (diagonal, families) = (context.table.schema.diagonal(), context.families_of(columns)?);
        let excepted = families == diagonal.all();
        if !excepted {
            context.check_sight(self.net.me(), slice, families)?;
        }
        if rows.len() != scan.stripes.len() {
            return Err(ReadError::Inconsistent);
        }
        let errand = Errand { avoid, claim, ..Errand::default() };
        let shapes = self.shapes(&context, &errand, |stripe| !rows[stripe].is_empty()).await?;
        let (table, fetched, sparse) = (context.table.clone(), BTreeMap::new(), BTreeMap::new());
        let help = Help::new();
        let mirrors =
            if uses_mirrors { mirrors_of(&table, &shapes, slice, columns) } else { BTreeMap::new() };
        let mut data =
            SliceData { table, slice, shapes, fetched, mirrors, sparse, rebuilt: false, help, _room: None };
        self.mirrors.note_queried(scan.table, columns);

        let (mut batches, mut at_once) = (Vec::new(), BATCHES_AT_ONCE);
        for family in families.iter() {
            let is_of_family = |&id: &ColumnId| context.table.schema.column(id).family == family;
            let columns: Vec<_> = columns.iter().copied().filter(is_of_family).collect();
            let whole = match self.standing_in(&context, &errand, family, slice) {
                // The exception to invariant 1 covers the rows that were asked for, and no others.
                _ if excepted => vec![None; rows.len()],
                Some(_) => {
                    data.rebuilt |=
                        data.mirrors.keys().any(|(at, id)| !rows[*at].is_empty() && columns.contains(id));
                    // Each batch under way has room set aside, which for long strings is much.
                    if (0..rows.len()).all(|stripe| context.long_strings(stripe, &columns, None) == 0) {
                        at_once = BATCHES_WITH_HELP;
                    }
                    self.rebuilt_whole(&data, &columns, rows).await
                }
                None => data.whole_if(&columns, rows, is_dense),
            };
            let holder = diagonal.holder(family, slice);
            let asks_stand_ins = scan.member(holder) == self.net.me()
                || self.doubts(scan, &errand, holder)
                    && self.standing_in(&context, &errand, family, slice).is_none();
            batches.extend(data.plan(&context, &columns, rows, &whole, asks_stand_ins));
        }
        let behind = (0..batches.len()).rev().map(|behind| u8::try_from(behind).unwrap_or(u8::MAX));
        let fetch = |(batch, behind)| data.fetch(self, &context, &errand, batch, behind, excepted);
        let fetches: Vec<_> = batches.iter().zip(behind).map(fetch).collect();
        let mut fetches = stream::iter(fetches).buffer_unordered(at_once);
        let (mut fetched, mut rebuilt, mut bytes) = (BTreeMap::new(), data.rebuilt, 0);
        while let Some(outcome) = fetches.next().await {
            let (batch, stripes, was_rebuilt) = outcome?;
            rebuilt |= was_rebuilt;
            for (&stripe, shown) in batch.stripes.iter().zip(stripes) {
                bytes += shown.iter().map(byte_len).sum::<usize>();
                fetched.extend(batch.columns.iter().map(|&column| (stripe, column)).zip(shown));
            }
            if bytes > most_bytes {
                return Err(ReadError::TooLarge);
            }
            self.host.memory().room(bytes.min(BATCH_ROOM), WAIT_FOR_ROOM).await?;
        }
        drop(fetches);
        let _room = self.room_to_read(&context, columns, rows).await?;
        Ok(SliceData { fetched, rebuilt, _room, help: std::mem::take(&mut errand.help.lock()), ..data })
    }

    /// Which stripes to rebuild whole here. Only its directory says whether strings have a heap, and how large.
    async fn rebuilt_whole(&self, data: &SliceData, columns: &[ColumnId], rows: &[Selection]) -> Vec<Whole> {
        let mut whole = data.whole_if(columns, rows, is_rebuilt_whole);
        let doubtful = (0..rows.len()).filter(|&at| whole[at].is_some() && data.has_strings(columns));
        let doubtful = doubtful
            .filter_map(|at| Some((at, data.shapes[at].clone()?, is_rebuilt_whole(&rows[at], false))));
        let (doubtful, columns, table) = (Vec::from_iter(doubtful), columns.to_vec(), data.table.clone());
        if !doubtful.is_empty() {
            let judge = move |(stripe, shape, anyway): &(usize, Shape, bool)| {
                let pays = |it: &Arc<Directory>| *anyway || columns.iter().any(|&column| it.has_heap(column));
                (*stripe, shape.directory().ok().filter(pays).map(|it| weight_of(&table, &it, &columns)))
            };
            let judged = self.host.compute_small(move || Vec::from_iter(doubtful.iter().map(&judge)));
            judged.await.into_iter().for_each(|(at, it)| whole[at] = it);
        }
        whole
    }
}

/// Only a slot that may decode a family has mirrors of it.
fn mirrors_of(
    table: &Table,
    shapes: &[Option<Shape>],
    slice: Slice,
    columns: &[ColumnId],
) -> BTreeMap<(usize, ColumnId), store::Fragment> {
    let (mut mirrors, schema) = (BTreeMap::new(), &table.schema);
    for (stripe, shape) in shapes.iter().enumerate() {
        let Some(Shape::Own(own)) = shape else { continue };
        let columns =
            columns.iter().filter(|&&id| schema.diagonal().may_decode(own.slot(), schema.column(id).family));
        mirrors.extend(columns.filter_map(|&id| Some(((stripe, id), own.mirror(slice, id)?))));
    }
    mirrors
}

/// If a stripe's lanes travel whole, how many symbols they count for.
type Whole = Option<usize>;

/// A label packs into far less than a usual symbol, and a word of a heap into more.
fn weight_of(table: &Table, directory: &Directory, columns: &[ColumnId]) -> usize {
    let weight = |&column: &ColumnId| match directory.has_heap(column) {
        true => directory.lines() + 2 * directory.lane_len(Lane { column, part: Part::High }),
        false if table.labels.of(column).is_empty() => directory.lines(),
        false => directory.lines() / 2,
    };
    columns.iter().map(weight).sum()
}

impl Local {
    /// Any rows of `columns`, with no waiting, if this member holds or mirrors that slice of them all, and they need no room
    /// set aside. See [`Fetching::uses_mirrors`].
    pub fn slice(&self, slice: Slice, columns: &[ColumnId], uses_mirrors: bool) -> Option<SliceData> {
        let (table, shapes) =
            (self.table.clone(), Vec::from_iter(self.fragments.iter().cloned().map(Shape::Own).map(Some)));
        let mirrors =
            if uses_mirrors { mirrors_of(&table, &shapes, slice, columns) } else { BTreeMap::new() };
        self.mirrors.note_queried(table.id, columns);
        let data = SliceData {
            table,
            slice,
            shapes,
            fetched: BTreeMap::new(),
            rebuilt: !mirrors.is_empty(),
            mirrors,
            sparse: BTreeMap::new(),
            help: Help::new(),
            _room: None,
        };
        let has_all = (0..self.fragments.len()).all(|stripe| data.lacking(stripe, columns).next().is_none());
        (has_all && !(has_text(&self.table, columns) && self.is_heavy())).then_some(data)
    }
}

fn byte_len(shown: &Shown) -> usize {
    match shown {
        Shown::Lanes(symbols) => symbols.byte_len(),
        Shown::Rows(values) => values.byte_len(),
    }
}

/// Columns of one family, of stripes that are fetched together.
struct Batch {
    columns: Vec<ColumnId>,
    stripes: Vec<usize>,
}

impl SliceData {
    /// `pays` is told a stripe's rows, and whether the columns have strings.
    fn whole_if(
        &self,
        columns: &[ColumnId],
        rows: &[Selection],
        pays: fn(&Selection, bool) -> bool,
    ) -> Vec<Whole> {
        let (width, has_strings) =
            (Width::guess(&self.table.schema, columns).symbols, self.has_strings(columns));
        let whole = |(stripe, (rows, shape)): (usize, (&Selection, &Option<Shape>))| {
            shape
                .as_ref()
                .filter(|_| {
                    self.lacking(stripe, columns).next().is_some()
                        && !rows.is_empty()
                        && pays(rows, has_strings)
                })
                .map(|shape| shape.lines() * width)
        };
        rows.iter().zip(&self.shapes).enumerate().map(whole).collect()
    }

    /// Cuts what this peer does not hold of a family into batches, and notes which stripes are sparse.
    fn plan(
        &mut self,
        context: &Context,
        columns: &[ColumnId],
        rows: &[Selection],
        whole: &[Whole],
        asks_stand_ins: bool,
    ) -> Vec<Batch> {
        let width = Width::guess(&self.table.schema, columns).symbols;
        let (mut batches, mut symbols): (Vec<Batch>, _) = (Vec::new(), 0);
        // A batch goes to one stand-in, which mirrors or has kept only the stripes of its own class.
        let stand_in = |stripe: usize| asks_stand_ins.then(|| stand_in_of(context.scan.stripes[stripe].id));
        let mut stripes = Vec::from_iter(rows.iter().enumerate());
        stripes.sort_by_key(|&(stripe, _)| self.lacking(stripe, columns).next().map(|_| stand_in(stripe)));
        for (stripe, rows) in stripes {
            let Some(shape) = &self.shapes[stripe] else { continue };
            let lacking = Vec::from_iter(self.lacking(stripe, columns));
            if lacking.is_empty() || rows.is_empty() {
                continue;
            }
            if whole[stripe].is_none() {
                self.sparse.insert(stripe, rows.clone().resized(shape.lines()));
            }
            match batches.last_mut() {
                Some(last)
                    if last.stripes.len() < BATCH_STRIPES
                        && symbols < BATCH_SYMBOLS
                        && last.columns == lacking
                        && stand_in(last.stripes[0]) == stand_in(stripe) =>
                {
                    last.stripes.push(stripe)
                }
                _ => {
                    batches.push(Batch { columns: lacking, stripes: vec![stripe] });
                    symbols = 0;
                }
            }
            symbols += whole[stripe].unwrap_or(rows.count() * width)
                + context.long_strings(stripe, columns, self.sparse.get(&stripe));
        }
        batches
    }

    async fn fetch<'b>(
        &self,
        reader: &Reader,
        context: &Context,
        errand: &Errand,
        batch: &'b Batch,
        behind: u8,
        excepted: bool,
    ) -> Result<(&'b Batch, Vec<Vec<Shown>>, bool)> {
        let context = context.of_stripes(batch.stripes.iter().copied());
        let shapes: Vec<_> = batch.stripes.iter().filter_map(|&stripe| self.shapes[stripe].clone()).collect();
        let request = Show {
            scan: context.scan.clone(),
            slice: self.slice,
            columns: batch.columns.clone(),
            rows: Encoded::new(batch.stripes.iter().map(|stripe| self.sparse.get(stripe).cloned()).collect()),
            excepted,
            avoid: errand.avoid,
            purpose: errand.purpose,
            behind,
            claim: errand.claim,
        };
        let bytes = request.reply_bytes(&context, shapes.iter().map(Shape::lines));
        let _room = reader.room_for_reply(bytes, errand.purpose).await?;
        let (stripes, rebuilt) = reader.show(&context, errand, request, &shapes).await?;
        Ok((batch, stripes, rebuilt))
    }

    fn has_strings(&self, columns: &[ColumnId]) -> bool {
        has_text(&self.table, columns)
    }

    /// This peer's fragment of the stripe if it holds this slice of the column, or else its mirror.
    fn own(&self, stripe: usize, column: ColumnId) -> Option<&store::Fragment> {
        let (Some(Shape::Own(fragment)), schema) = (&self.shapes[stripe], &self.table.schema) else {
            return None;
        };
        let is_held = fragment.slot() == schema.diagonal().holder(schema.column(column).family, self.slice);
        if is_held { Some(fragment) } else { self.mirrors.get(&(stripe, column)) }
    }

    fn lacking(&self, stripe: usize, columns: &[ColumnId]) -> impl Iterator<Item = ColumnId> {
        columns.iter().copied().filter(move |&column| self.own(stripe, column).is_none())
    }

    /// See [`Fetching::uses_mirrors`].
    pub fn reads_mirrors(&self) -> bool {
        !self.mirrors.is_empty()
    }

    /// Whether any of it was rebuilt, now or earlier, or is a mirror that stands in for its holder.
    pub fn rebuilt(&self) -> bool {
        self.rebuilt
    }

    /// The peers that rebuilt some of it for a stand-in, each with what its calls for this round had moved by then.
    pub fn helpers(&self) -> impl Iterator<Item = (PeerId, u64)> {
        self.help.iter().map(|(&helper, &bytes)| (helper, bytes))
    }

    /// Of a stripe in which rows were asked for. It may have more zones than were named.
    pub fn directory(&self, stripe: usize) -> Result<Arc<Directory>> {
        self.shapes[stripe].as_ref().ok_or(ReadError::Inconsistent)?.directory()
    }

    /// `rows` must be among those that were asked for.
    pub fn values(&self, stripe: usize, column: ColumnId, rows: &Selection) -> Result<Values> {
        self.open(stripe, column, rows)?.values(rows)
    }

    /// Reads what it takes to decode `rows`, which must be among those that were asked for, in any number of parts.
    pub fn open(&self, stripe: usize, column: ColumnId, rows: &Selection) -> Result<Opened<'_>> {
        let form = match self.fetched.get(&(stripe, column)) {
            Some(Shown::Rows(values)) => {
                let asked = self.sparse.get(&stripe).filter(|asked| asked.count() == values.len());
                Form::Rows { asked: asked.ok_or(ReadError::Inconsistent)?, values }
            }
            _ if rows.is_empty() => Form::Lanes(Symbols::default(), Arc::default()),
            _ => self
                .symbols(stripe, column, rows)
                .map(|(symbols, directory)| Form::Lanes(symbols, directory))?,
        };
        Ok(Opened { table: &self.table, column, form })
    }

    /// Deselects the rows whose value is NULL or outside `lo..=hi`.
    pub fn retain_between(
        &self,
        stripe: usize,
        column: ColumnId,
        lo: i64,
        hi: i64,
        rows: &mut Selection,
    ) -> Result<()> {
        match self.fetched.get(&(stripe, column)) {
            Some(Shown::Rows(_)) => rows.narrow(&self.values(stripe, column, rows)?.between(lo, hi)),
            _ if rows.is_empty() => {}
            _ => {
                let is_point = lo == hi && self.table.schema.time() != Some(column);
                let sought = is_point.then_some(layout::low_limb(lo));
                self.seek(stripe, column, sought.as_slice(), rows, |rows| {
                    let (symbols, directory) = self.symbols(stripe, column, rows)?;
                    Ok(layout::retain_between(&self.table, column, &symbols, &directory, lo, hi, rows)?)
                })?
            }
        }
        Ok(())
    }

    /// Deselects the rows of a `VARCHAR` column whose tags are in none of `ranges`, and returns those of the rest that
    /// are on the heap. `None`, with nothing deselected, if the column is not here in its packed form.
    pub fn retain_tags(
        &self,
        stripe: usize,
        column: ColumnId,
        ranges: &[(i64, i64)],
        rows: &mut Selection,
    ) -> Result<Option<Selection>> {
        let fetched = match self.fetched.get(&(stripe, column)) {
            Some(Shown::Rows(_)) => return Ok(None),
            Some(Shown::Lanes(symbols)) => Some(symbols),
            None => None,
        };
        let points: Option<Vec<i64>> = ranges.iter().map(|&(lo, hi)| (lo == hi).then_some(lo)).collect();
        let (heaped, plain): (Vec<_>, Vec<_>) = ranges.iter().partition(|&&(lo, _)| lo < 0);
        let (mut on_heap, declared) = (Selection::default(), self.table.schema.column(column));
        self.seek(stripe, column, &points.unwrap_or_default(), rows, |rows| {
            let symbols = match fetched {
                Some(symbols) => symbols.clone(),
                None => {
                    let fragment = self.holding(stripe, column)?;
                    fragment.tags_of(column, rows).map_err(lacking(fragment.name()))?
                }
            };
            let has_heap = self.directory(stripe)?.has_heap(column);
            on_heap = layout::with_tags(declared, &symbols, if has_heap { &heaped } else { &[] }, rows)?;
            *rows = layout::with_tags(declared, &symbols, &plain, rows)?;
            rows.or(&on_heap);
            Ok(())
        })?;
        Ok(Some(on_heap))
    }

    /// Lets `narrow` deselect rows, unless the lane is known to lack all that is `sought`: the low symbols of which a
    /// row must have one, if there are such. A lane is surveyed once a long search of it has been in vain, so columns
    /// whose values are everywhere never pay for that.
    fn seek(
        &self,
        stripe: usize,
        column: ColumnId,
        sought: &[i64],
        rows: &mut Selection,
        narrow: impl FnOnce(&mut Selection) -> Result<()>,
    ) -> Result<()> {
        let (Ok(fragment), false) = (self.holding(stripe, column), sought.is_empty()) else {
            return narrow(rows);
        };
        let lane = Lane { column, part: Part::Low };
        match fragment.presence(lane) {
            Some(presence) if sought.iter().all(|&symbol| presence.lacks(symbol)) => {
                rows.clear_range(0..rows.len());
            }
            Some(_) => narrow(rows)?,
            None => {
                let is_long = rows.count() * LONG_SEARCH >= fragment.lines();
                narrow(rows)?;
                if is_long && rows.is_empty() {
                    fragment.survey(lane).map_err(lacking(fragment.name()))?;
                }
            }
        }
        Ok(())
    }

    fn holding(&self, stripe: usize, column: ColumnId) -> Result<&store::Fragment> {
        self.own(stripe, column).ok_or(ReadError::Inconsistent)
    }

    /// What it takes to read `rows` of a column.
    fn symbols(
        &self,
        stripe: usize,
        column: ColumnId,
        rows: &Selection,
    ) -> Result<(Symbols, Arc<Directory>)> {
        static NO_ZONES: LazyLock<Arc<Directory>> = LazyLock::new(Arc::default);
        // A directory may have to be read and unpacked, and most columns have no use for it.
        let by_zone = self.table.schema.is_read_by_zone(column);
        let directory = if by_zone { self.directory(stripe)? } else { NO_ZONES.clone() };
        if let Some(Shown::Lanes(symbols)) = self.fetched.get(&(stripe, column)) {
            return Ok((symbols.clone(), directory));
        }
        let fragment = self.holding(stripe, column)?;
        let symbols = fragment.symbols_of(column, rows, directory.has_heap(column));
        Ok((symbols.map_err(lacking(fragment.name()))?, directory))
    }
}

/// Some rows of one column of one stripe, not yet decoded.
pub struct Opened<'a> {
    table: &'a Table,
    column: ColumnId,
    form: Form<'a>,
}

#[expect(clippy::large_enum_variant, reason = "there is one for each column of a step")]
enum Form<'a> {
    Lanes(Symbols, Arc<Directory>),
    Rows { asked: &'a Selection, values: &'a Values },
}

impl Opened<'_> {
    pub fn values(&self, rows: &Selection) -> Result<Values> {
        match &self.form {
            Form::Lanes(symbols, directory) => {
                let rows = if rows.is_empty() { &Selection::none(0) } else { rows };
                Ok(Values::read(self.table, self.column, symbols, directory, rows)?)
            }
            Form::Rows { asked, values: Values::Words { values, nulls: None } }
                if let Some(run) = rows.run_among(asked) =>
            {
                Ok(Values::Words { values: values[run].to_vec(), nulls: None })
            }
            Form::Rows { asked, values } => {
                let places = rows.places_among(asked);
                if places.len() != rows.count() {
                    return Err(ReadError::Inconsistent);
                }
                Ok(values.take(&places)?)
            }
        }
    }
}
