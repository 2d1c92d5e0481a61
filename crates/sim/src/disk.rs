//! A disk in memory that keeps, through a power loss, what POSIX promises and a random part of the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::allocator::charge_to;
use crate::dice::Dice;

/// Every file's bytes, by name.
pub type Image = BTreeMap<String, Arc<Vec<u8>>>;

#[derive(Clone)]
pub struct Disk(Arc<Mutex<State>>);

struct State {
    dice: Dice,
    inodes: BTreeMap<usize, Inode>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// The changes of names that no sync has covered, oldest first.
    renames: Vec<Rename>,
    full: bool,
    /// Only the catalog's room is left.
    cramped: bool,
    /// The power fails after so many more changes, and this flag then goes down.
    fuse: Option<(u64, Arc<AtomicBool>)>,
    /// What was left when the fuse blew. The doomed process may write on until it is stopped.
    remains: Option<Image>,
}

#[derive(Default)]
struct Inode {
    written: Arc<Vec<u8>>,
    synced: Arc<Vec<u8>>,
    /// Shared with whoever has it open.
    handle: Arc<()>,
}

/// A file is made with no `from`, and removed with no `to`.
struct Rename {
    from: Option<String>,
    to: Option<String>,
    inode: usize,
}

fn dir_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(dir, _)| dir)
}

impl Rename {
    fn apply(&self, names: &mut BTreeMap<String, usize>) {
        self.from.iter().for_each(|name| _ = names.remove(name));
        names.extend(self.to.clone().map(|name| (name, self.inode)));
    }
}

impl Inode {
    /// Its old bytes, or new ones up to some point, after which the file ends or holds zeros.
    fn torn(&self, dice: &Dice) -> Arc<Vec<u8>> {
        if self.written == self.synced || dice.one_in(2) {
            return self.synced.clone();
        }
        let alike = self.written.iter().zip(&*self.synced).take_while(|(new, old)| new == old).count();
        let mut bytes =
            self.written[..dice.roll(alike as u64..self.written.len() as u64 + 1) as usize].to_vec();
        if dice.one_in(2) {
            bytes.resize(self.written.len(), 0);
        }
        Arc::new(bytes)
    }
}

impl State {
    /// Comes before every change, so that the power can fail between any two.
    fn change(&mut self) {
        if let Some((_, powered)) = self.fuse.take_if(|(changes, _)| *changes == 0) {
            powered.store(false, Relaxed);
            self.remains = Some(self.after_power_loss());
        }
        self.fuse.iter_mut().for_each(|(changes, _)| *changes -= 1);
    }

    fn room(&self) -> io::Result<()> {
        if self.full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn rename(&mut self, from: Option<&str>, to: Option<&str>, inode: usize) {
        let rename = Rename { from: from.map(Into::into), to: to.map(Into::into), inode };
        rename.apply(&mut self.names);
        self.renames.push(rename);
    }

    fn find(&self, name: &str) -> io::Result<usize> {
        Ok(*self.names.get(name).ok_or(ErrorKind::NotFound)?)
    }

    /// Each directory keeps its changes up to some point, whatever the others keep.
    fn after_power_loss(&self) -> Image {
        let (mut names, mut cut_short) = (self.synced_names.clone(), Vec::new());
        for rename in &self.renames {
            let dir = rename.to.as_ref().or(rename.from.as_ref()).map(|name| dir_of(name));
            if cut_short.contains(&dir) || self.dice.one_in(4) {
                cut_short.push(dir);
            } else {
                rename.apply(&mut names);
            }
        }
        names.into_iter().map(|(name, inode)| (name, self.inodes[&inode].torn(&self.dice))).collect()
    }
}

impl Disk {
    pub fn holding(image: Image, dice: Dice) -> Disk {
        let names: BTreeMap<_, _> = image.keys().cloned().zip(0..).collect();
        let inodes = image
            .into_values()
            .map(|bytes| Inode { written: bytes.clone(), synced: bytes, handle: Arc::default() })
            .enumerate()
            .collect();
        let (synced_names, renames) = (names.clone(), Vec::new());
        let state = State {
            dice,
            inodes,
            names,
            synced_names,
            renames,
            full: false,
            cramped: false,
            fuse: None,
            remains: None,
        };
        Disk(Arc::new(Mutex::new(state)))
    }

    pub fn after_power_loss(&self) -> Image {
        let state = self.0.lock();
        state.remains.clone().unwrap_or_else(|| state.after_power_loss())
    }

    /// Every file's length, by name.
    pub fn sizes(&self) -> BTreeMap<String, usize> {
        let state = self.0.lock();
        state.names.iter().map(|(name, &inode)| (name.clone(), state.inodes[&inode].written.len())).collect()
    }

    /// Does what a kernel does in the end: makes every name last, and frees the files that are removed and closed.
    /// Returns the bytes of the others.
    pub fn write_back(&self) -> usize {
        let state = &mut *self.0.lock();
        (state.synced_names, state.renames) = (state.names.clone(), Vec::new());
        let named = BTreeSet::from_iter(state.names.values());
        state.inodes.retain(|number, inode| named.contains(number) || Arc::strong_count(&inode.handle) > 1);
        state.inodes.values().map(|inode| inode.written.len()).sum()
    }

    pub fn cut_power_after(&self, changes: u64, powered: Arc<AtomicBool>) {
        self.0.lock().fuse = Some((changes, powered));
    }

    pub fn defuse(&self) {
        self.0.lock().fuse = None;
    }

    /// Flips a bit of some file, cuts it short or removes it, under the eyes of whoever has it open.
    pub fn rot(&self) {
        let state = &mut *self.0.lock();
        let dice = &state.dice;
        let Some((name, inode)) = dice.some(1, state.names.clone()).pop() else { return };
        let inode = state.inodes.get_mut(&inode).expect("a name has its file");
        let at = dice.roll(0..inode.written.len().max(1) as u64) as usize;
        let (harm, bit) = (dice.roll(0..4), 1 << dice.roll(0..8));
        for bytes in [&mut inode.written, &mut inode.synced].map(Arc::make_mut) {
            match harm {
                0 => _ = (state.names.remove(&name), state.synced_names.remove(&name)),
                1 => bytes.truncate(at),
                _ => bytes.get_mut(at).into_iter().for_each(|byte| *byte ^= bit),
            }
        }
    }

    pub fn set_cramped(&self, cramped: bool) {
        self.0.lock().cramped = cramped;
    }

    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }
}

impl host::Disk for Disk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn host::File>> {
        let state = self.0.lock();
        let inode = state.find(name)?;
        Ok(Arc::new(File { inode, _open: state.inodes[&inode].handle.clone(), disk: self.clone() }))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn host::File>> {
        let mut state = self.0.lock();
        state.change();
        state.room()?;
        let unused = state.inodes.last_key_value().map_or(0, |(last, _)| last + 1);
        let inode = state.find(name).unwrap_or(unused);
        if inode == unused {
            state.rename(None, Some(name), inode);
        }
        state.inodes.entry(inode).or_default().written = Arc::default();
        Ok(Arc::new(File { inode, _open: state.inodes[&inode].handle.clone(), disk: self.clone() }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.change();
        state.find(from).map(|inode| state.rename(Some(from), Some(to), inode))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.change();
        state.find(name).map(|inode| state.rename(Some(name), None, inode))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let state = self.0.lock();
        let prefix = if dir.is_empty() { String::new() } else { format!("{dir}/") };
        let inside = state.names.keys().filter_map(|name| name.strip_prefix(&prefix)?.split('/').next());
        Ok(BTreeSet::from_iter(inside).into_iter().map(String::from).collect())
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.change();
        let inside = |rename: &mut Rename| rename.from.iter().chain(&rename.to).any(|it| dir_of(it) == dir);
        state.renames.extract_if(.., inside).for_each(|rename| rename.apply(&mut state.synced_names));
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(match *self.0.lock() {
            State { full: true, .. } => 0,
            State { cramped: true, .. } => 20 << 20,
            _ => u64::MAX,
        })
    }
}

struct File {
    disk: Disk,
    inode: usize,
    _open: Arc<()>,
}

impl File {
    fn change(&self, change: impl FnOnce(&mut Inode)) {
        let (mut state, _charged) = (self.disk.0.lock(), charge_to(None));
        state.change();
        change(state.inodes.get_mut(&self.inode).expect("an open file stays"));
    }
}

impl host::File for File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if buffer.is_empty() {
            return Ok(());
        }
        let (state, span) = (self.disk.0.lock(), offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(state.inodes[&self.inode].written.get(span).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    /// A full disk takes half.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let room = self.disk.0.lock().room();
        let bytes = if room.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        self.change(|inode| {
            let (written, end) = (Arc::make_mut(&mut inode.written), offset as usize + bytes.len());
            written.resize(end.max(written.len()), 0);
            written[offset as usize..end].copy_from_slice(bytes);
        });
        room
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().inodes[&self.inode].written.len() as u64)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.change(|inode| Arc::make_mut(&mut inode.written).resize(len as usize, 0));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.change(|inode| inode.synced = inode.written.clone());
        Ok(())
    }
}
