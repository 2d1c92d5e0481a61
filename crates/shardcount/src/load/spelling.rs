//! How a CSV file's dates and numbers with two readings are read: by all of its rows up to the end of their chunk.
//!
//! That is settled once for a chunk, and every piece of the chunk inherits it. Later rows may make further such values
//! unclear, but the file is never read in one way here and in the other way there.

use anyhow::{Context, Result, ensure};
use front::body::Reading;
use front::body::csv::{Conventions, part};

use super::cut::Chunk;

/// What a file has shown before a chunk, and with it.
#[derive(Clone, Copy)]
pub struct Spelling {
    before: Conventions,
    pub settled: Conventions,
}

impl Spelling {
    /// As if the chunk were a whole file. `None` unless it is CSV.
    pub fn of(chunk: &Chunk, reading: &Reading) -> Option<Self> {
        let layout = chunk.layout.as_ref()?;
        let before = Conventions::new(layout.separator);
        // A header that does not fit is reported when the chunk is checked.
        Some(Self {
            before,
            settled: part::conventions(&chunk.body, layout, &chunk.reading(reading), chunk.goes_on)
                .unwrap_or(before),
        })
    }

    fn after(self, before: Conventions, chunk: &Chunk) -> Result<Self> {
        ensure!(
            !before.had_doubtful_nulls(self.settled),
            "bad_rows: {} has \\N, as COPY writes NULL, but earlier empty texts were stored as NULL too; \
             load the file anew with `--quoting backslash`, or resume with `--quoting csv` or `none` if they are NULLs",
            chunk.start()
        );
        let settled = before.followed_by(self.settled).with_context(|| {
            format!(
                "bad_rows: {} has decimal commas, but earlier numbers such as 1.234 were read with a decimal point; \
                 write all numbers in one way, and load them anew if those points set off thousands",
                chunk.start()
            )
        })?;
        Ok(Self { before, settled })
    }
}

/// Adds to a chunk's own spelling that of the `latest` chunk, if that is of the same file.
pub fn carry_on(latest: &mut Option<Spelling>, chunk: &mut Chunk) -> Result<()> {
    let begins_file = chunk.layout.as_ref().is_none_or(|layout| chunk.skipped == layout.title_lines);
    if let (Some(own), Some(latest), false) = (chunk.spelling, *latest, begins_file) {
        chunk.spelling = Some(own.after(latest.settled, chunk)?);
    }
    *latest = chunk.spelling;
    Ok(())
}

/// Fails if the rows that were `stored` when they ended their file read otherwise now that it has `gained` more.
pub fn check_growth(stored: &Chunk, gained: &Chunk, reading: &Reading) -> Result<()> {
    if let Some((then, now)) = Spelling::of(stored, reading).zip(gained.spelling) {
        now.after(then.after(now.before, stored)?.settled, gained)?;
    }
    Ok(())
}
