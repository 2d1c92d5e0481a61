//! Decodes a long stripe in parts, since ten members' replies for all of it would not fit a peer's memory.
//!
//! A part is one column, which members send as they store it. Only a column with a large heap is cut further, into runs of zones.

use std::ops::Range;

use layout::{ColumnId, Directory, Lane, Part, Symbols};
use pack::{Growing, Packed, Selection};

use crate::decode::Order;
use crate::gather::Errand;
use crate::lanes::Want;
use crate::{ReadError, Reader, Result};

/// With more lines, a stripe is long. Bulk loads make none by default.
pub(crate) const LONG_LINES: usize = 1 << 16;
/// Ten replies with so many words of a heap take 20 MiB.
const RUN_WORDS: usize = 1 << 18;
/// If fewer lines are wanted, even their zones' strings are few.
const FEW_LINES: usize = 1 << 12;

/// Some lines, and the words that they have on a heap.
struct Run {
    lines: Range<usize>,
    words: Range<usize>,
}

impl Order {
    fn is_long(&self, stripe: usize) -> bool {
        let rows = self.wants[stripe].rows.as_ref();
        self.shapes[stripe].lines() > LONG_LINES && rows.is_none_or(|rows| rows.count() > FEW_LINES)
    }

    fn of_wants(&self, wants: Vec<(usize, Want)>) -> Order {
        let (stripes, wants): (Vec<_>, _) = wants.into_iter().unzip();
        let shapes = stripes.iter().map(|&stripe| self.shapes[stripe].clone()).collect();
        Order { context: self.context.of_stripes(stripes), shapes, wants, ..*self }
    }
}

impl Reader {
    /// As [`Reader::decode`].
    pub(crate) async fn decode_in_parts(&self, order: Order, errand: &Errand) -> Result<Vec<Vec<Symbols>>> {
        let (long, short): (Vec<_>, Vec<_>) = (0..order.wants.len()).partition(|&it| order.is_long(it));
        if long.is_empty() {
            return self.decode(order, errand).await;
        }
        let mut rebuilt = vec![Vec::new(); order.wants.len()];
        if !short.is_empty() {
            let wants = short.iter().map(|&stripe| (stripe, order.wants[stripe].clone())).collect();
            let decoded = self.decode(order.of_wants(wants), errand).await?;
            short.into_iter().zip(decoded).for_each(|(stripe, columns)| rebuilt[stripe] = columns);
        }
        for stripe in long {
            for &column in &order.wants[stripe].columns {
                rebuilt[stripe].push(self.decode_column(&order, stripe, column, errand).await?);
            }
        }
        Ok(rebuilt)
    }

    async fn decode_column(
        &self,
        order: &Order,
        stripe: usize,
        column: ColumnId,
        errand: &Errand,
    ) -> Result<Symbols> {
        let (want, shape) = (&order.wants[stripe], order.shapes[stripe].clone());
        let decode = async |rows| {
            let want = Want { columns: vec![column], rows, strings: want.strings };
            let mut decoded = self.decode(order.of_wants(vec![(stripe, want)]), errand).await?;
            decoded.pop().and_then(|mut columns| columns.pop()).ok_or(ReadError::Inconsistent)
        };
        let (lines, priority) = (shape.lines(), errand.purpose.priority());
        let cut = move || Ok::<_, ReadError>(runs(&*shape.directory()?, shape.zones(), column));
        let runs = self.host.compute(priority, cut).await?;
        if runs.len() <= 1 {
            return decode(want.rows.clone()).await;
        }
        let (mut lanes, words) = (<[Growing; 3]>::default(), runs[runs.len() - 1].words.end);
        for run in runs {
            let mut rows = Selection::none(lines);
            rows.set_range(run.lines.clone());
            want.rows.iter().for_each(|wanted| rows.and(wanted));
            if !rows.is_empty() {
                let symbols = decode(Some(rows)).await?;
                lanes = self.host.compute(priority, move || extended(lanes, &symbols, run)).await;
            }
        }
        let [low, high, null] = lanes;
        let finish = move || Symbols::new([low.prefix(lines), high.prefix(words), null.prefix(lines)]);
        Ok(self.host.compute(priority, finish).await)
    }
}

/// Of the first `zones`. There are none if the column has no heap.
fn runs(directory: &Directory, zones: usize, column: ColumnId) -> Vec<Run> {
    let (heap, mut runs, mut first) = (Lane { column, part: Part::High }, Vec::new(), 0);
    if directory.has_heap(column) && directory.span(heap, 0..zones).len() > RUN_WORDS {
        for end in 1..=zones {
            let words = directory.span(heap, first..end);
            if words.len() >= RUN_WORDS || end == zones {
                runs.push(Run { lines: directory.lines_before(first)..directory.lines_before(end), words });
                first = end;
            }
        }
    }
    runs
}

fn extended(mut lanes: [Growing; 3], symbols: &Symbols, run: Run) -> [Growing; 3] {
    for (lane, part) in lanes.iter_mut().zip(Part::ALL) {
        let (decoded, span): (&Packed, _) =
            (symbols.part(part), if part == Part::High { &run.words } else { &run.lines });
        if !decoded.is_zero() {
            lane.extend(span.start, |values| decoded.decode(span.clone(), values));
        }
    }
    lanes
}
