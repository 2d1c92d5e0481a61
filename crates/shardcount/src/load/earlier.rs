//! The file that a resumed load finds where it is to write its bad rows.
//!
//! Nothing shows who wrote that file, and it may hold the only copy of its lines. So it is deleted only once this run has
//! met each of them again, and is kept under another name until then.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hasher};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

pub struct Earlier {
    /// Hashes of the lines that have not been met again, with their counts.
    lacking: HashMap<u64, usize>,
    /// A last line without its end. It was half written, so a line that begins with it will do.
    torn_line: Option<Vec<u8>>,
    kept_as: Option<PathBuf>,
}

impl Earlier {
    pub fn read(path: &Path) -> io::Result<Self> {
        let mut earlier = Self { lacking: HashMap::new(), torn_line: None, kept_as: None };
        if path.try_exists()? {
            let (mut file, mut line) = (BufReader::new(File::open(path)?), Vec::new());
            while file.read_until(b'\n', &mut line)? > 0 {
                if line.pop_if(|end| *end == b'\n').is_none() {
                    earlier.torn_line = Some(line.clone());
                }
                *earlier.lacking.entry(hash(&line)).or_default() += 1;
                line.clear();
            }
        }
        Ok(earlier)
    }

    /// Notes lines that this run has read or written.
    pub fn meet(&mut self, text: impl BufRead) -> io::Result<()> {
        let mut lines = text.split(b'\n');
        while !self.lacking.is_empty()
            && let Some(line) = lines.next().transpose()?
        {
            let torn = self.torn_line.take_if(|torn| line.starts_with(torn) && line != *torn);
            for met in torn.into_iter().chain([line]) {
                match self.lacking.entry(hash(&met)) {
                    Entry::Occupied(count) if *count.get() == 1 => _ = count.remove(),
                    count => _ = count.and_modify(|count| *count -= 1),
                }
            }
        }
        Ok(())
    }

    /// Makes it safe to put another file at `path`.
    pub fn make_way(&mut self, path: &Path) -> io::Result<()> {
        let mut number = 0;
        while !self.lacking.is_empty() && self.kept_as.is_none() {
            number += 1;
            let name = path.with_added_extension(format!("earlier-{number}"));
            if !name.try_exists()? {
                fs::rename(path, &name)?;
                self.kept_as = Some(name);
            }
        }
        Ok(())
    }

    /// Gives its new name, if it is still needed at the end of the run.
    pub fn finish(self) -> io::Result<Option<PathBuf>> {
        match self.kept_as {
            Some(name) if self.lacking.is_empty() => fs::remove_file(name).map(|()| None),
            name => Ok(name),
        }
    }
}

fn hash(line: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(line);
    hasher.finish()
}
