//! Sets the bad rows of CSV and NDJSON aside, as they were, in a file that can be corrected and loaded in its turn.
//! Of Arrow and Parquet it takes only the rows with closed times, as an Arrow stream.
//!
//! Chunks are cut before their bad rows are taken out, so those move no other row into another chunk, and resuming stays
//! exact. A resumed load reads its input from the start, and so writes the whole file anew, in place of the [`Earlier`].

use std::fs::File;
use std::io::{BufReader, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use arrow::compute::{filter_record_batch, not};
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use front::body::csv::{Quoting, part};
use front::body::{self, BodyError, Flaw, Place};
use indicatif::HumanCount;
use ring::digest::Digest;

use super::check::Rules;
use super::cut::{Chunk, Record};
use super::digest;
use super::earlier::Earlier;
use super::lines::WHICH_QUOTING;

/// So many rows' flaws are told.
const EXPLAINED: u64 = 10;
pub const EACH_PART: &str = "load each part by itself, or correct or delete that line";

/// Those of one chunk.
pub struct BadRows {
    /// Those that have values which the rows lack.
    folders: PathBuf,
    header: Vec<u8>,
    /// Each with its place and its flaw.
    rows: Vec<(Vec<u8>, String)>,
}

impl BadRows {
    pub fn first_flaw(self) -> Option<String> {
        self.rows.into_iter().next().map(|(_, flaw)| flaw)
    }
}

pub struct Sifted {
    /// Without the bad rows.
    pub body: Bytes,
    /// See [`super::check::Checked::digest`].
    pub digest: Digest,
    pub quoting: Option<Quoting>,
    pub unfit: Vec<usize>,
    pub is_only_torn: bool,
    /// The lines of each bad row.
    pub taken_out: Vec<Range<usize>>,
    pub bad_rows: BadRows,
}

/// It halves what fails, so a few bad rows among many cost little.
pub fn sift(chunk: &Chunk, rules: &Rules) -> anyhow::Result<Sifted> {
    if chunk.format == body::Format::Arrow {
        return sift_arrow(chunk, rules);
    }
    let (header, records) = chunk.records()?;
    let (mut good, mut rows, mut untried) = (header.clone(), Vec::new(), vec![&records[..]]);
    let (mut fitting, mut unfit) = (header.clone(), Vec::new());
    let (mut is_torn, mut taken_out) = (false, Vec::new());
    while let Some(some) = untried.pop() {
        let parts = [&header[..]].into_iter().chain(some.iter().map(|record| &record.bytes[..]));
        let body = Bytes::from(parts.collect::<Vec<_>>().concat());
        match (chunk.decode(&body, &rules.reading).map(|decoded| rules.first_closed(&decoded.rows)), some) {
            (Ok(None), _) => {
                fitting.extend_from_slice(&body[header.len()..]);
                good.extend_from_slice(&body[header.len()..]);
            }
            (Ok(Some((_, flaw))), [Record { line, bytes }]) => {
                fitting.extend_from_slice(bytes);
                rows.push((bytes.clone(), format!("{}, line {line}, {flaw}", chunk.file)));
            }
            (Err(BodyError::Value { column, flaw, .. }), [Record { line, bytes }]) => {
                let is_like_one =
                    |layout| part::may_be_a_header(&body, layout, &chunk.reading(&rules.reading));
                let may_be_a_header =
                    flaw == Flaw::SecondHeader || chunk.layout.as_ref().map_or(Ok(false), is_like_one)?;
                ensure!(
                    rules.has_one_header || !may_be_a_header,
                    "bad_rows: {}, line {line}: {}; {EACH_PART}. If the file has no other header, add --one-header",
                    chunk.file,
                    Flaw::SecondHeader
                );
                unfit.push(*line);
                // A log may end within a line, which is new once it is whole. An unknown column can fit with no edit.
                let ends_in_quotes = flaw == Flaw::Expected("a closing quote")
                    && records.last().is_some_and(|last| last.line == *line);
                is_torn = ends_in_quotes || !bytes.ends_with(b"\n") && flaw != Flaw::Unknown;
                let more = memchr::memchr_iter(b'\n', bytes.trim_ascii_end()).count();
                let span =
                    if more > 0 { format!(" (the row ends on line {})", line + more) } else { String::new() };
                let advice = if matches!(flaw, Flaw::QuotingUnsaid | Flaw::EmptyText) {
                    format!("; {WHICH_QUOTING}")
                } else {
                    String::new()
                };
                rows.push((
                    bytes.clone(),
                    format!("{}, line {line}, column {column}: {flaw}{span}{advice}", chunk.file),
                ));
            }
            (Err(error), [] | [_]) => return Err(error).context(chunk.start()),
            _ => {
                let (first, second) = some.split_at(some.len() / 2);
                untried.extend([second, first]);
            }
        }
        if let [Record { line, bytes }] = some
            && rows.len() > taken_out.len()
        {
            taken_out.push(*line..line + memchr::memchr_iter(b'\n', bytes).count());
        }
    }
    if let Some((last, _)) = rows.last_mut().filter(|(last, _)| !last.ends_with(b"\n")) {
        last.push(b'\n');
    }
    Ok(Sifted {
        body: good.into(),
        digest: digest::of_text(&fitting, unfit.len() - usize::from(is_torn)),
        quoting: chunk.deciding_quoting(&fitting.into(), &rules.reading),
        unfit,
        is_only_torn: is_torn && records.len() == 1,
        taken_out,
        bad_rows: BadRows { folders: chunk.constants.folders(), header, rows },
    })
}

/// The header is a stream's schema, and each bad row is a batch.
fn sift_arrow(chunk: &Chunk, rules: &Rules) -> anyhow::Result<Sifted> {
    let all = chunk.decode(&chunk.body, &rules.reading)?.rows;
    let (closed, flaw) = rules.closed(&all).context("no time is closed")?;
    let start = || StreamWriter::try_new(Vec::new(), &all.schema());
    let (mut good, mut bad, mut rows) = (start()?, start()?, Vec::new());
    good.write(&filter_record_batch(&all, &not(&closed)?)?)?;
    let header = std::mem::take(bad.get_mut());
    for row in closed.values().set_indices() {
        bad.write(&all.slice(row, 1))?;
        let place = Place::Row(chunk.skipped + row + 1);
        rows.push((std::mem::take(bad.get_mut()), format!("{}, {place}, {flaw}", chunk.file)));
    }
    let (body, digest) = (good.into_inner()?.into(), digest::of_chunk(chunk)?);
    Ok(Sifted {
        body,
        digest,
        quoting: None,
        unfit: Vec::new(),
        is_only_torn: false,
        taken_out: Vec::new(),
        bad_rows: BadRows { folders: PathBuf::new(), header, rows },
    })
}

/// A file for each header, since a second header in one would be loaded as a row. Lines of a partition go into its folders.
pub struct BadRowsFiles {
    /// The first has the name that was given. `bad.csv` is followed by `bad-2.csv`, or by `bad-2/site=Oslo/bad.csv`.
    files: Vec<BadRowsFile>,
    resuming: bool,
    /// Whether files take their places as soon as they are made.
    is_settled: bool,
}

impl BadRowsFiles {
    pub fn create(path: &Path, resuming: bool) -> anyhow::Result<Self> {
        Ok(Self { files: vec![BadRowsFile::create(path, resuming)?], resuming, is_settled: !resuming })
    }

    pub fn replace_earlier(&mut self) -> anyhow::Result<()> {
        self.is_settled = true;
        for file in &mut self.files {
            if let Some(draft) = file.draft.take() {
                file.earlier.meet(BufReader::new(File::open(&draft)?))?;
                file.earlier.make_way(&file.path)?;
                draft.persist(&file.path)?;
            }
        }
        Ok(())
    }

    /// Notes a part of the input whose bad rows have been written.
    pub fn meet(&mut self, input: &[u8]) -> std::io::Result<()> {
        self.files.iter_mut().try_for_each(|file| file.earlier.meet(input))
    }

    /// Says where the bad rows are.
    pub fn finish(self) -> anyhow::Result<()> {
        for BadRowsFile { path, rows, earlier, .. } in self.files {
            let path = path.display();
            if rows > 0 {
                eprintln!("{} bad rows are set aside in {path}.", HumanCount(rows));
            }
            if let Some(kept) = earlier.finish()? {
                eprintln!(
                    "The earlier {path} has lines that this run has not read, and is kept as {}.",
                    kept.display()
                );
            }
        }
        Ok(())
    }

    /// They are on the disk before the rest of their chunk is sent.
    pub fn write(&mut self, bad: BadRows, tell: impl Fn(&str)) -> anyhow::Result<()> {
        let untold = EXPLAINED.saturating_sub(self.files.iter().map(|file| file.rows).sum());
        bad.rows.iter().take(untold as usize).for_each(|(_, flaw)| tell(flaw));
        let takes =
            |file: &BadRowsFile| file.folders == bad.folders && (file.rows == 0 || file.header == bad.header);
        let place = match self.files.iter().position(takes) {
            Some(place) => place,
            None => self.add_file(&bad.folders)?,
        };
        self.files[place].write(bad)
    }

    fn add_file(&mut self, folders: &Path) -> anyhow::Result<usize> {
        let (first, place) = (&self.files[0].path, self.files.len());
        let mut name = first.file_stem().unwrap_or_default().to_owned();
        name.push(format!("-{}", place + 1));
        let path = if folders.as_os_str().is_empty() {
            first.with_file_name(name).with_added_extension(first.extension().unwrap_or_default())
        } else {
            let inner = first.with_file_name(name).join(folders);
            std::fs::create_dir_all(&inner).with_context(|| format!("cannot create {}", inner.display()))?;
            inner.join(first.file_name().unwrap_or_default())
        };
        self.files
            .push(BadRowsFile { folders: folders.into(), ..BadRowsFile::create(&path, self.resuming)? });
        if self.is_settled {
            self.replace_earlier()?;
        }
        Ok(place)
    }
}

struct BadRowsFile {
    path: PathBuf,
    /// Where a resumed load writes until it knows that its input is the same. The earlier file may hold the only copy.
    draft: Option<tempfile::TempPath>,
    earlier: Earlier,
    file: File,
    folders: PathBuf,
    header: Vec<u8>,
    rows: u64,
}

impl BadRowsFile {
    fn create(path: &Path, resuming: bool) -> anyhow::Result<Self> {
        let create = || {
            if !resuming {
                return File::create_new(path).map(|file| (file, None));
            }
            let draft = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            let (file, draft) = draft.into_parts();
            Ok((file, Some(draft)))
        };
        let (file, draft) = create().with_context(|| format!("cannot create {}", path.display()))?;
        let earlier = Earlier::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self {
            path: path.into(),
            draft,
            earlier,
            file,
            folders: PathBuf::new(),
            header: Vec::new(),
            rows: 0,
        })
    }

    fn write(&mut self, BadRows { header, rows, .. }: BadRows) -> anyhow::Result<()> {
        let mut bytes = if header == self.header { Vec::new() } else { header.clone() };
        self.header = header;
        for (row, _) in rows {
            bytes.extend(row);
            self.rows += 1;
        }
        let written = self.file.write_all(&bytes).and_then(|()| self.file.sync_data());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
