//! A voter's checkpoint on its disk.
//!
//! Most of a large state is old records that never change, and a switch's flash must not be worn out by writing them again
//! every minute. So a later checkpoint is as a rule a *patch*: a second file that says how to make its records from the bytes
//! of the first file, the *base*, and from its own. Each patch replaces the last, and the records' checksums check the result.
//!
//! A patch names its base, so one that a crash has left beside a later base is passed over. A base whose patch is gone is an
//! older checkpoint, and no voter trusts its disk to be new.

use std::io;
use std::iter::{from_fn, once};
use std::sync::Arc;

use bytes::Bytes;
use format::files::{self, CHUNK_BYTES, Written};
use format::record;
use host::{Disk, File};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::checked::Checked;
use super::image::Checkpoint;
use super::parts::{Assembly, Flaw, Framer, record_of};
use super::stored::{CHECKPOINT, PATCH};
use super::{LogId, room};
use crate::StateMachine;

/// A smaller checkpoint is always written whole.
const LEAST_BASE: u64 = 4 << 20;
/// They hold a file's header, and the checksum of its first record.
const FIRST_BYTES: u64 = 64;

/// A record of a patch.
#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    /// The first step: a hash of the base's first bytes.
    Base(u64),
    Copy {
        offset: u64,
        len: usize,
    },
    Insert(Bytes),
}

/// The files as this process has left them.
#[derive(Clone, Default)]
pub(crate) struct Saved {
    base: Written,
    /// Only of a base that is worth patching.
    contents: Option<Arc<Contents>>,
    patch: Option<Written>,
    first_patch_bytes: Option<u64>,
    /// By how much all patches together were larger than the first. A new base would have saved that.
    excess: u64,
    /// Of the base and of the patch.
    checked: [Checked; 2],
}

/// Where a base has which bytes.
#[derive(Default)]
struct Contents {
    name: u64,
    /// In order: the hash and the offset of each stretch.
    stretches: Vec<([u8; 16], u64)>,
}

/// Cuts a record into stretches of some 5 KiB. Each cut depends only on the bytes just before it, so the same bytes are
/// cut alike wherever they have moved to.
fn stretches(mut record: &[u8]) -> impl Iterator<Item = &[u8]> {
    const SHORTEST: usize = 1 << 10;
    const LONGEST: usize = 32 << 10;
    const ZERO_BITS: u32 = 12;
    from_fn(move || {
        let mut rolling = 0u64;
        let is_cut = |&byte: &u8| {
            rolling = (rolling << 1).wrapping_add((u64::from(byte) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            rolling.leading_zeros() >= ZERO_BITS
        };
        let most = record.len().min(LONGEST);
        let cut = record.get(SHORTEST..most).and_then(|bytes| bytes.iter().position(is_cut));
        record.split_off(..cut.map_or(most, |cut| SHORTEST + cut)).filter(|stretch| !stretch.is_empty())
    })
}

fn hash_of(stretch: &[u8]) -> [u8; 16] {
    xxh3_128(stretch).to_le_bytes()
}

impl Contents {
    /// Takes in the record at `offset`, and moves that past it.
    fn add(&mut self, record: &[u8], offset: &mut u64) {
        for stretch in stretches(record) {
            self.stretches.push((hash_of(stretch), *offset));
            *offset += stretch.len() as u64;
        }
    }

    /// It is not if a failed save has replaced it all the same.
    fn is_on(&self, disk: &dyn Disk) -> bool {
        let file = files::open(disk, CHECKPOINT).ok().flatten();
        file.is_some_and(|file| first_bytes(&*file).is_ok_and(|bytes| xxh3_64(&bytes) == self.name))
    }

    fn steps_for(&self, record: &[u8]) -> Vec<Step> {
        let mut steps = Vec::new();
        for stretch in stretches(record) {
            let found = self.stretches.binary_search_by_key(&hash_of(stretch), |&(hash, _)| hash);
            match (found.map(|place| self.stretches[place].1), steps.last_mut()) {
                (Ok(at), Some(Step::Copy { offset, len }))
                    if *offset + *len as u64 == at && *len < CHUNK_BYTES =>
                {
                    *len += stretch.len();
                }
                (Ok(offset), _) => steps.push(Step::Copy { offset, len: stretch.len() }),
                (Err(_), _) => steps.push(Step::Insert(Bytes::copy_from_slice(stretch))),
            }
        }
        steps
    }
}

impl Saved {
    /// The size of the file that was written last.
    pub fn last_bytes(&self) -> u64 {
        self.patch.as_ref().unwrap_or(&self.base).len
    }

    /// Writes a checkpoint in the place of this one, or of any if this is the default.
    pub fn replace<S: StateMachine>(&self, disk: &dyn Disk, checkpoint: &Checkpoint<S>) -> io::Result<Saved> {
        let is_worth_it =
            self.excess < self.base.len && self.patch.as_ref().is_none_or(|it| it.len < self.base.len / 2);
        room::lend(disk, |make_room| {
            let records = checkpoint.clone().records();
            let saved = match self.contents.as_ref().filter(|base| is_worth_it && base.is_on(disk)) {
                Some(base) => self.with_patch(disk, base, records, make_room),
                None => Saved::whole(disk, files::header(Checkpoint::<S>::FILE), records, make_room),
            };
            saved.map(|saved| (saved.base.len, saved))
        })
    }

    fn whole(
        disk: &dyn Disk,
        header: Vec<u8>,
        records: impl Iterator<Item = Vec<u8>>,
        make_room: &dyn Fn(),
    ) -> io::Result<Saved> {
        let (mut offset, mut contents) = (header.len() as u64, Contents::default());
        let records = records.inspect(|record| contents.add(record, &mut offset));
        let (file, base) =
            files::replace_in_chunks(disk, CHECKPOINT, once(header).chain(records), make_room)?;
        match base.len < LEAST_BASE {
            true => files::remove(disk, PATCH.name)?,
            // A patch of no base, with which a backup writes over a later one.
            false => drop(files::replace(disk, PATCH, [Step::Base(0)])?),
        }
        Saved::of_base(&*file, base, contents)
    }

    fn of_base(file: &dyn File, base: Written, mut contents: Contents) -> io::Result<Saved> {
        if base.len < LEAST_BASE {
            return Ok(Saved { base, ..Saved::default() });
        }
        contents.name = xxh3_64(&first_bytes(file)?);
        contents.stretches.sort_unstable();
        Ok(Saved { base, contents: Some(Arc::new(contents)), ..Saved::default() })
    }

    /// The base that an earlier process has left, if it is large, sound and of this version. Whatever state it holds, it is only
    /// bytes for a patch to copy. So a voter that starts need not write all of its checkpoint before it votes.
    pub fn inherited<S: StateMachine>(disk: &dyn Disk) -> Option<Saved> {
        let (file, header) = (files::open(disk, CHECKPOINT).ok()??, files::header(Checkpoint::<S>::FILE));
        let len = file.len().ok().filter(|&len| len >= LEAST_BASE)?;
        let (mut base, mut contents, mut offset) =
            (Written::default(), Contents::default(), header.len() as u64);
        base.add(&file.read(header.len(), 0).ok().filter(|first| *first == header)?);
        while offset < len {
            let size =
                record::HEAD + record::claimed_len(*file.read(record::HEAD, offset).ok()?.first_chunk()?);
            let record = (offset + size as u64 <= len).then(|| file.read(size, offset))?.ok()?;
            record::split(&record)?;
            base.add(&record);
            contents.add(&record, &mut offset);
        }
        // It may have just been copied from a backup.
        file.sync().ok()?;
        // Its age is not known, so all of each patch counts towards a new base.
        Some(Saved { first_patch_bytes: Some(0), ..Saved::of_base(&*file, base, contents).ok()? })
    }

    fn with_patch(
        &self,
        disk: &dyn Disk,
        base: &Contents,
        records: impl Iterator<Item = Vec<u8>>,
        make_room: &dyn Fn(),
    ) -> io::Result<Saved> {
        let steps = once(Step::Base(base.name)).chain(records.flat_map(|record| base.steps_for(&record)));
        let pieces = once(files::header(PATCH)).chain(steps.map(|step| record_of(&step)));
        let (_, patch) = files::replace_in_chunks(disk, PATCH.name, pieces, make_room)?;
        let first = self.first_patch_bytes.unwrap_or(patch.len);
        let excess = self.excess + patch.len.saturating_sub(first);
        let checked = [self.checked[0].clone(), Checked::default()];
        Ok(Saved { patch: Some(patch), first_patch_bytes: Some(first), excess, checked, ..self.clone() })
    }

    /// Whether a file is not as it was left. Rot is left to [`Saved::is_worth_keeping`].
    pub fn is_lost(&self, disk: &dyn Disk) -> bool {
        let written = once((CHECKPOINT, &self.base)).chain(self.patch.iter().map(|it| (PATCH.name, it)));
        written.zip(&self.checked).any(|((name, written), checked)| checked.is_lost(disk, name, written))
    }

    /// Whether the base is large and can be read from the device, so that it is better patched than written anew.
    pub fn is_worth_keeping(&self, disk: &dyn Disk) -> bool {
        let is_sound = |file: Arc<dyn File>| {
            file.forget_cached();
            self.base.begins(&*file).unwrap_or(false)
        };
        self.contents.is_some() && files::open(disk, CHECKPOINT).ok().flatten().is_some_and(is_sound)
    }
}

fn first_bytes(file: &dyn File) -> io::Result<Vec<u8>> {
    file.read(file.len()?.min(FIRST_BYTES) as usize, 0)
}

/// The file's version, and where its records begin.
fn header(file: &dyn File, name: &str, newest: u32) -> Result<(u32, u64), Flaw> {
    let first = first_bytes(file)?;
    let (version, rest) = files::split_header(&first, name, newest)?.ok_or(Flaw::Damaged)?;
    Ok((version, (first.len() - rest.len()) as u64))
}

/// Reads a file in chunks. It is damaged if it ends while more is wanted.
struct Reader<'a> {
    file: &'a dyn File,
    offset: u64,
}

impl Reader<'_> {
    fn chunk(&mut self) -> Result<Vec<u8>, Flaw> {
        let len = self.file.len()?.saturating_sub(self.offset).min(CHUNK_BYTES as u64);
        let chunk = self.file.read(len as usize, self.offset)?;
        self.offset += len;
        Some(chunk).filter(|chunk| !chunk.is_empty()).ok_or(Flaw::Damaged)
    }
}

struct Steps<'a> {
    version: u32,
    reader: Reader<'a>,
    framer: Framer,
}

impl<'a> Steps<'a> {
    /// `None` if it is a patch of another base.
    fn of(file: &'a dyn File, base: &dyn File) -> Result<Option<Steps<'a>>, Flaw> {
        let (version, offset) = header(file, PATCH.name, PATCH.version)?;
        let mut steps = Steps { version, reader: Reader { file, offset }, framer: Framer::default() };
        let Step::Base(name) = steps.step()? else { return Err(Flaw::Damaged) };
        Ok((name == xxh3_64(&first_bytes(base)?)).then_some(steps))
    }

    fn step(&mut self) -> Result<Step, Flaw> {
        loop {
            if let Some(payload) = self.framer.payload()? {
                return Ok(PATCH.decode(self.version, payload)?);
            }
            self.framer.push(&self.reader.chunk()?);
        }
    }

    fn chunk(&mut self, base: &dyn File) -> Result<Vec<u8>, Flaw> {
        match self.step()? {
            Step::Copy { offset, len } if offset + len as u64 <= base.len()? => Ok(base.read(len, offset)?),
            Step::Insert(bytes) => Ok(bytes.into()),
            Step::Copy { .. } | Step::Base(_) => Err(Flaw::Damaged),
        }
    }
}

/// Reads until there is `enough`. `None` if the checkpoint is missing or damaged.
fn read<S: StateMachine>(
    disk: &dyn Disk,
    like: Option<&S>,
    enough: impl Fn(&Assembly<S>) -> bool,
) -> io::Result<Option<Assembly<S>>> {
    let assemble = |base: &dyn File| {
        let (version, offset) = header(base, CHECKPOINT, Checkpoint::<S>::FILE.version)?;
        let (patch, mut whole) = (files::open(disk, PATCH.name)?, Reader { file: base, offset });
        let mut steps = patch.as_deref().map(|patch| Steps::of(patch, base)).transpose()?.flatten();
        let mut assembly = Assembly::new(version, like.cloned());
        while !enough(&assembly) {
            assembly.push(&steps.as_mut().map_or_else(|| whole.chunk(), |steps| steps.chunk(base))?)?;
        }
        Ok(assembly)
    };
    let outcome = files::read_with(disk, CHECKPOINT, |base| match assemble(base) {
        Ok(assembly) => Ok(Ok(Some(assembly))),
        Err(Flaw::Damaged) => Ok(Ok(None)),
        Err(Flaw::Undecodable(why)) => Ok(Err(files::refusal(CHECKPOINT, why))),
        Err(Flaw::Unreadable(error)) => Err(error),
    });
    outcome?.unwrap_or(Ok(None))
}

impl<S: StateMachine> Checkpoint<S> {
    /// Writes it whole, for a voter that is not running.
    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        Saved::default().replace(disk, self).map(drop)
    }

    /// It shares what it can with a state that is `like` it.
    pub(crate) fn load(disk: &dyn Disk, like: Option<&S>) -> io::Result<Option<Checkpoint<S>>> {
        Ok(read(disk, like, Assembly::is_whole)?.and_then(Assembly::finish))
    }

    /// The last entry of the one on the disk. Its state is neither read nor checked.
    pub(crate) fn peek(disk: &dyn Disk) -> io::Result<Option<LogId>> {
        Ok(read::<S>(disk, None, |it| it.head().is_some())?.and_then(|it| Some(it.head()?.last)))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use host::LocalDisk;
    use openraft::impls::leader_id_adv::LeaderId;

    use super::*;
    use crate::machine::Tape;

    fn text(words: std::ops::Range<u64>) -> String {
        words.map(|word| format!("{:016x}", xxh3_64(&word.to_le_bytes()))).collect()
    }

    fn checkpoint(index: u64, text: String) -> Checkpoint<Tape> {
        let last = LogId::new(LeaderId { term: 0, node_id: 0 }, index);
        Checkpoint::first(last, Default::default(), Tape { text, ..Tape::default() })
    }

    fn found(disk: &dyn Disk) -> Option<(u64, String)> {
        Checkpoint::<Tape>::load(disk, None).unwrap().map(|it| (it.last.index, it.state.text))
    }

    #[test]
    fn a_state_that_changes_at_both_ends_costs_little_more_than_its_changes() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (disk, mut saved) = (LocalDisk::new(dir.path()), Saved::default());
        let (mut bases, mut bytes) = (0, 0);
        for round in 0..30 {
            let text = text(round * 2001..round * 2001 + 300_000);
            saved = saved.replace(&disk, &checkpoint(round, text.clone()))?;
            (bases, bytes) = (bases + u64::from(saved.patch.is_none()), bytes + saved.last_bytes());
            assert!(found(&disk) == Some((round, text)) && !saved.is_lost(&disk));
            assert_eq!(Checkpoint::<Tape>::peek(&disk)?.map(|last| last.index), Some(round));
        }
        assert!(bases == 2 && bytes < 30 * saved.base.len / 6, "{bases} bases and {bytes} bytes");
        Ok(())
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "a real file has no version until its clock has moved on")]
    fn a_large_base_that_is_no_longer_read_is_still_missed_when_it_changes() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (disk, base) = (LocalDisk::new(dir.path()), dir.path().join("catalog").join(CHECKPOINT));
        let saved = Saved::default().replace(&disk, &checkpoint(1, text(0..300_000)))?;
        while files::version(&disk, CHECKPOINT).is_none() {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        assert!(!saved.is_lost(&disk) && saved.checked[0].0.lock().is_some());
        let mut bytes = fs::read(&base)?;
        bytes[1 << 20] ^= 1;
        fs::write(&base, bytes)?;
        assert!(saved.is_lost(&disk) && saved.checked[0].0.lock().is_none());
        Ok(())
    }

    #[test]
    fn a_new_process_patches_a_sound_base_and_writes_over_any_other() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let (disk, base) = (LocalDisk::new(dir.path()), dir.path().join("catalog").join(CHECKPOINT));
        let start_with = |index: u64| {
            let text = text(0..300_000 + index * 1000);
            let inherited = Saved::inherited::<Tape>(&disk).unwrap_or_default();
            let saved = inherited.replace(&disk, &checkpoint(index, text.clone())).unwrap();
            assert!(
                found(&disk) == Some((index, text)) && !saved.is_lost(&disk) && saved.is_worth_keeping(&disk)
            );
            saved.last_bytes()
        };
        assert!(start_with(1) > LEAST_BASE);
        assert!(start_with(2) < LEAST_BASE / 20 && start_with(3) < LEAST_BASE / 20);
        let sound = fs::read(&base)?;
        for place in [3, FIRST_BYTES as usize / 2, sound.len() / 2, sound.len() - 1] {
            let mut flipped = sound.clone();
            flipped[place] ^= 4;
            for damaged in [&flipped, &sound[..place]] {
                fs::write(&base, damaged)?;
                assert!(start_with(4) > LEAST_BASE, "at {place}");
            }
        }
        Ok(())
    }

    #[test]
    fn a_damaged_file_gives_no_checkpoint_and_a_patch_of_another_base_is_passed_over() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let disk = LocalDisk::new(dir.path());
        let [base, patch] = [CHECKPOINT, PATCH.name].map(|name| dir.path().join("catalog").join(name));
        let first = Saved::default().replace(&disk, &checkpoint(1, text(0..300_000)))?;
        let saved = first.replace(&disk, &checkpoint(2, text(0..310_000)))?;
        for path in [&base, &patch] {
            let sound = fs::read(path)?;
            for place in [3, sound.len() / 3, sound.len() / 2] {
                let mut flipped = sound.clone();
                flipped[place] ^= 4;
                for damaged in [&flipped, &sound[..place]] {
                    fs::write(path, damaged)?;
                    assert!(found(&disk).is_none() && saved.is_lost(&disk), "{path:?} at {place}");
                    assert_eq!(saved.is_worth_keeping(&disk), path == &patch);
                }
            }
            fs::write(path, sound)?;
        }
        let left_by_a_crash = fs::read(&patch)?;
        checkpoint(3, text(0..320_000)).save(&disk)?;
        assert!(fs::metadata(&patch)?.len() < FIRST_BYTES && found(&disk) == Some((3, text(0..320_000))));
        fs::write(&patch, left_by_a_crash)?;
        assert!(found(&disk) == Some((3, text(0..320_000))));
        Ok(())
    }
}
