//! What a curious peer can make of all the bytes that it has stored or received.
//!
//! Every cell of the test's tables is a different random number, so finding the number is finding the
//! cell. The spy knows no message or file format, and so cannot fall behind them: at every offset it
//! tries each way in which a number is written. It also knows the code, and solves parity.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use bytes::Bytes;
use layout::{DATA, Digest, WIDTH};
use pack::Packed;

/// No lane of these tests is longer. Trying longer ones would only waste time on noise.
const LONGEST_LANE: u64 = 4096;
/// The bytes of a secret as a string: one word of the heap.
pub const LETTERS: usize = 7;

/// A table, a line, a column, and a position in the code.
type Symbol = (usize, usize, usize, usize);

#[derive(Default)]
pub struct Secrets {
    /// The table of each line, with how many rows and columns it has.
    lines: Vec<(usize, usize, usize)>,
    symbols: HashMap<i64, Vec<Symbol>>,
    /// Each append's table, first line, and columns.
    pub appends: Vec<(usize, usize, Vec<Vec<i64>>)>,
}

impl Secrets {
    /// The columns of a new append, whose rows must stay in order and in one zone. The low bytes of
    /// each value are ASCII, so it can be stored as a number or as a string.
    pub fn invent(&mut self, table: usize, rows: usize, columns: usize) -> Vec<Vec<i64>> {
        let first = self.lines.len();
        self.lines.extend((0..rows).step_by(DATA).map(|row| (table, DATA.min(rows - row), columns)));
        let column = |column: usize| {
            let noise = |row: usize| Digest(first as u64).mix(column as u64).mix(row as u64).0;
            let values: Vec<_> =
                (0..rows).map(|row| (noise(row) & 0x3f_7f7f_7f7f_7f7f | 1 << 54) as i64).collect();
            for (line, data) in values.chunks(DATA).enumerate() {
                let parity =
                    code::MATRIX.map(|weights| weights.iter().zip(data).map(|(w, value)| w * value).sum());
                for (position, symbol) in data.iter().copied().enumerate().chain((DATA..).zip(parity)) {
                    self.symbols.entry(symbol).or_default().push((table, first + line, column, position));
                }
            }
            values
        };
        let columns: Vec<_> = (0..columns).map(column).collect();
        self.appends.push((table, first, columns.clone()));
        columns
    }
}

#[derive(Default)]
pub struct Spy {
    /// With where each was first seen.
    found: BTreeMap<Symbol, &'static str>,
}

/// What a spy knows of one table.
#[derive(Debug, Default)]
pub struct Haul {
    pub cells: usize,
    /// Each one's line and slice, the rows in that line, and where its cells came from.
    pub complete_records: Vec<(usize, usize, usize, Vec<&'static str>)>,
}

impl Spy {
    pub fn read_dir(&mut self, secrets: &Secrets, dir: &Path) {
        // The peer is running, so a file may be gone by the time that it is read.
        for path in std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
            if path.is_dir() {
                self.read_dir(secrets, &path);
            } else if let Ok(bytes) = std::fs::read(path) {
                self.read(secrets, "disk", bytes.into());
            }
        }
    }

    pub fn read(&mut self, secrets: &Secrets, source: &'static str, bytes: Bytes) {
        let mut try_number = |number| {
            for &symbol in secrets.symbols.get(&number).into_iter().flatten() {
                self.found.entry(symbol).or_insert(source);
            }
        };
        for offset in (0..bytes.len()).filter(|&offset| bytes[offset] != 0) {
            let rest = &bytes[offset..];
            if let Some(&word) = rest.first_chunk() {
                try_number(i64::from_le_bytes(word));
            }
            if let Some(letters) = rest.get(..LETTERS) {
                try_number(letters.iter().rev().fold(0, |high, &byte| high << 8 | i64::from(byte)));
            }
            postcard::from_bytes(rest).into_iter().for_each(&mut try_number);
            let Ok(unsigned) = postcard::from_bytes::<u64>(rest) else { continue };
            try_number(unsigned as i64);
            if unsigned < 4 * LONGEST_LANE
                && let Ok(lane) = Packed::from_bytes(bytes.slice(offset..))
                && !lane.is_zero()
            {
                lane.to_vec().into_iter().for_each(&mut try_number);
            }
        }
    }

    /// The table, line, column and slice of each cell that it has seen as it is, and not in parity.
    pub fn rows_seen(&self) -> impl Iterator<Item = Symbol> {
        self.found.keys().copied().filter(|symbol| symbol.3 < DATA)
    }

    pub fn haul(&self, secrets: &Secrets, table: usize) -> Haul {
        let mut haul = Haul::default();
        for (line, &(_, rows, columns)) in
            secrets.lines.iter().enumerate().filter(|(_, line)| line.0 == table)
        {
            let source = |row, column| {
                let seen = |position| self.found.get(&(table, line, column, position)).copied();
                // Any `rows` symbols of a line give all of it, as the rest are known to be padding.
                seen(row).or(((0..WIDTH).filter_map(seen).count() >= rows).then_some("solved"))
            };
            for row in 0..rows {
                let cells: Vec<_> = (0..columns).filter_map(|column| source(row, column)).collect();
                haul.cells += cells.len();
                if cells.len() == columns {
                    haul.complete_records.push((line, row, rows, cells));
                }
            }
        }
        haul
    }
}
