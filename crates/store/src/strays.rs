//! Reads some lines of a sealed fragment, and keeps those of its late rows in memory.
//!
//! An end of a query's window meets a few late rows in every stripe of the day after it. They are scattered over the
//! blocks, so reading them takes a hundred times their bytes. The first such read keeps all the lane's
//! [strays](layout::Directory::strays), and they serve any other end. They come from checked blocks, like any lines.

use std::sync::Arc;

use layout::Lane;
use pack::{Packed, Selection};
use parking_lot::Mutex;

use crate::fragment::LaneFile;
use crate::{FragmentError, Shared};

/// A read of more than one line in so many is not worth a look at the directory.
const FEW_LINES: usize = 32;
const LANE_OVERHEAD: usize = 160;

pub struct Strays {
    lines: Selection,
    /// Zero in all other lines.
    lanes: Mutex<Vec<(Lane, Packed)>>,
}

impl Strays {
    fn byte_len(&self) -> usize {
        let lanes: usize = self.lanes.lock().iter().map(|(_, lane)| lane.byte_len() + LANE_OVERHEAD).sum();
        self.lines.byte_len() + LANE_OVERHEAD + lanes
    }

    fn lane(&self, lane: Lane) -> Option<Packed> {
        self.lanes.lock().iter().find(|(known, _)| *known == lane).map(|(_, symbols)| symbols.clone())
    }
}

impl Shared {
    /// See [`crate::Fragment::excerpts`].
    pub(crate) fn excerpts(
        &self,
        from: LaneFile,
        lanes: &[Lane],
        lines: &Selection,
    ) -> Result<Vec<Packed>, FragmentError> {
        let are_few = (1..=from.sealed.extent.lines / FEW_LINES).contains(&lines.count());
        let strays = are_few.then(|| self.strays(from)).transpose()?;
        let Some(strays) = strays.filter(|strays| strays.lines.covers(lines)) else {
            return self.read_lanes(from, |file| {
                lanes.iter().map(|&lane| Ok(file.lane(lane, Some(lines))?.unwrap_or_default())).collect()
            });
        };
        let keep = |lane| {
            let symbols = match self.read_lanes(from, |file| file.lane(lane, Some(&strays.lines)))? {
                Some(read) if read.len() < strays.lines.len() => return Ok(read),
                Some(read) => {
                    let mut symbols = Vec::new();
                    read.select(&strays.lines, &mut symbols);
                    Packed::scatter(&strays.lines, &symbols)
                }
                None => Packed::default(),
            };
            strays.lanes.lock().push((lane, symbols.clone()));
            self.caches.strays.keep(from.generation(), &strays, strays.byte_len());
            Ok(symbols)
        };
        lanes.iter().map(|&lane| strays.lane(lane).map_or_else(|| keep(lane), Ok)).collect()
    }

    fn strays(&self, of: LaneFile) -> Result<Arc<Strays>, FragmentError> {
        self.caches.strays.get(of.generation()).map(Ok).unwrap_or_else(|| {
            let strays =
                Arc::new(Strays { lines: self.directory(of.sealed)?.strays(), lanes: Mutex::default() });
            self.caches.strays.keep(of.generation(), &strays, strays.byte_len());
            Ok(strays)
        })
    }
}
