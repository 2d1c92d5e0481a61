//! A constant function from keys to values, which is how a column of a joined table reaches the peers.
//!
//! It travels compressed, and is unpacked only where it is evaluated. A small one travels inside its expression. In the place of a
//! large one travels its [`MapName`], and whoever receives that must [fill](Map::fill) it before it is evaluated.

mod column;
mod finder;
mod keys;
mod packed;
mod prefixes;
mod ranges;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, take};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::column::Column;
use self::finder::Finder;
pub use self::keys::{KeyColumns, push_address};
use self::prefixes::Prefixes;
pub use self::prefixes::{PrefixList, Sought};
use crate::limits::{check_size, checkpoint};
use crate::{Error, Result, Source};

/// Asking for a map this small would take longer than sending it with every request.
const MOST_INLINE_BYTES: usize = 32 << 10;

/// The first byte of a map on the wire.
const NAME: u8 = 0;
const ENTRIES: u8 = 1;
const PREFIXES: u8 = 2;
const COLUMN: u8 = 3;

#[derive(Clone)]
pub struct Map(Arc<Forms>);

/// Stands for one packed map for ever. Any reader can have maps made, so the digest is one that nobody can make collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MapName {
    sha256: [u8; 32],
    pub bytes: usize,
}

/// One of the first three is set from the start.
#[derive(Default)]
struct Forms {
    unpacked: OnceLock<Unpacked>,
    packed: OnceLock<Bytes>,
    name: OnceLock<Option<MapName>>,
    /// For one that came as a name.
    filling: OnceLock<Map>,
    /// Held while it is unpacked, so that the steps which need it do not each make a copy.
    unpacking: Mutex<()>,
}

enum Unpacked {
    Entries(Box<Entries>),
    Prefixes(Box<Prefixes>),
    Column(Box<Column>),
}

struct Entries {
    index: Index,
    /// For each entry of the index, its place among the values.
    places: UInt32Array,
    /// In their physical type.
    values: ArrayRef,
    /// For keys that are not one word, and for those that are.
    finders: [OnceLock<Finder>; 2],
}

/// Finds the one entry that a key belongs to.
#[derive(Clone)]
pub struct Index {
    pub search: Search,
    /// Ascending. For [`Search::Equal`] each entry's key; otherwise its first key, and then the first that is past it.
    pub bounds: BinaryArray,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Search {
    Equal,
    Range,
    /// A range, where the key's last column is the text of an IP address.
    Subnet,
}

impl Map {
    pub fn new(index: Index, places: UInt32Array, values: ArrayRef) -> Self {
        let entries =
            Unpacked::Entries(Entries { index, places, values, finders: Default::default() }.into());
        Self(Arc::new(Forms { unpacked: entries.into(), ..Forms::default() }))
    }

    /// From each number below the count of `values`, which are in their physical type, to the value in that place.
    pub fn of_column(values: &ArrayRef) -> Result<Self> {
        column::pack(values).map(Self::of_packed)
    }

    pub fn of_packed(packed: Bytes) -> Self {
        Self(Arc::new(Forms { packed: packed.into(), ..Forms::default() }))
    }

    fn forms(&self) -> &Forms {
        self.0.filling.get().map_or(&self.0, Self::forms)
    }

    /// `None` if it travels whole.
    pub fn name(&self) -> Option<MapName> {
        *self.0.name.get_or_init(|| {
            let packed = self.packed().filter(|packed| packed.len() > MOST_INLINE_BYTES)?;
            let digest = ring::digest::digest(&ring::digest::SHA256, packed);
            Some(MapName {
                sha256: digest.as_ref().try_into().expect("it has 256 bits"),
                bytes: packed.len(),
            })
        })
    }

    /// Gives one that came as a name its contents, which have the same name.
    pub fn fill(&self, contents: Map) {
        assert!(
            self.name() == contents.name() && contents.packed().is_some(),
            "a map is filled with another"
        );
        _ = self.0.filling.set(contents);
    }

    /// `None` if it came as a name, and has not been filled.
    pub fn packed(&self) -> Option<&Bytes> {
        let forms = self.forms();
        match forms.unpacked.get() {
            Some(Unpacked::Entries(entries)) => Some(forms.packed.get_or_init(|| packed::pack(entries))),
            _ => forms.packed.get(),
        }
    }

    /// The same map, holding no more memory than it takes on the wire.
    pub fn packed_copy(&self) -> Option<Self> {
        let (packed, name) = (self.packed()?.clone().into(), self.name().into());
        Some(Self(Arc::new(Forms { packed, name, ..Forms::default() })))
    }

    /// Whether dropping this would free nothing.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let unpacked = self.0.unpacked.get().map_or(0, |unpacked| match unpacked {
            Unpacked::Entries(entries) => entries.bytes(),
            Unpacked::Prefixes(prefixes) => prefixes.bytes(),
            Unpacked::Column(column) => column.bytes(),
        });
        unpacked + self.0.packed.get().map_or(0, Bytes::len)
    }

    /// How many entries it has, if it was made by [`Self::new`] and can be cut into parts.
    pub fn known_len(&self) -> Option<usize> {
        match self.0.unpacked.get()? {
            Unpacked::Entries(entries) => Some(entries.places.len()),
            _ => None,
        }
    }

    /// About the most memory that packing it takes.
    pub fn room_to_pack(&self) -> usize {
        if let Some(Unpacked::Entries(entries)) = self.0.unpacked.get() {
            packed::room_to_pack(entries)
        } else {
            0
        }
    }

    /// Its size on the wire. The first call packs and names it.
    pub fn packed_bytes(&self) -> Result<usize> {
        if self.0.packed.get().is_none() {
            checkpoint(self.room_to_pack())?;
        }
        self.name();
        self.packed().map(Bytes::len).ok_or(Error::Mismatch)
    }

    fn unpacked(&self) -> Result<&Unpacked> {
        let forms = self.forms();
        if let Some(unpacked) = forms.unpacked.get() {
            return Ok(unpacked);
        }
        let (&kind, rest) = self.packed().and_then(|packed| packed.split_first()).ok_or(Error::Mismatch)?;
        let frame = if kind == PREFIXES { rest.get(1..).ok_or(Error::Mismatch)? } else { rest };
        let size =
            zstd::zstd_safe::get_frame_content_size(frame).ok().flatten().ok_or(Error::Mismatch)? as usize;
        checkpoint(size.saturating_mul(if kind == COLUMN { 2 } else { 4 }))?;
        let _alone = forms.unpacking.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(unpacked) = forms.unpacked.get() {
            return Ok(unpacked);
        }
        let bytes = zstd::bulk::decompress(frame, size).map_err(|_| Error::Mismatch)?;
        let unpacked = match kind {
            ENTRIES => packed::unpack(&bytes).map(Box::new).map(Unpacked::Entries),
            PREFIXES => Prefixes::unpack(&bytes).map(Box::new).map(Unpacked::Prefixes),
            COLUMN => Column::unpack(&bytes).map(Box::new).map(Unpacked::Column),
            _ => None,
        };
        unpacked.map(|unpacked| forms.unpacked.get_or_init(|| unpacked)).ok_or(Error::Mismatch)
    }

    fn entries(&self) -> Result<&Entries> {
        if let Unpacked::Entries(entries) = self.unpacked()? { Ok(entries) } else { Err(Error::Mismatch) }
    }

    /// The value for each row's key, or NULL if there is none. It is coded if the values are strings, and few.
    pub(super) fn get(&self, keys: &[ArrayRef], rows: usize) -> Result<Source> {
        match self.unpacked()? {
            Unpacked::Entries(entries) => {
                let keys = KeyColumns::new(keys, entries.index.search == Search::Subnet)?;
                let finder = &entries.finders[usize::from(keys.only_words().is_some())];
                let finder = finder.get_or_init(|| Finder::new(entries, &keys));
                values_at(&entries.values, finder.places(entries, &keys, rows))
            }
            Unpacked::Prefixes(prefixes) => prefixes.get(keys).map(Source::Plain),
            Unpacked::Column(column) => column.get(keys),
        }
    }
}

impl Entries {
    fn bytes(&self) -> usize {
        let arrays: [&dyn Array; 3] = [&self.index.bounds, &self.places, &self.values];
        arrays.map(Array::get_buffer_memory_size).iter().sum::<usize>()
            + self.index.bounds.len() * size_of::<u64>()
    }
}

/// A place that is past the values gives NULL.
fn values_at(values: &ArrayRef, places: Vec<u32>) -> Result<Source> {
    let texts = values.as_string_opt::<i32>();
    if texts.is_some() && values.len() < places.len() {
        checkpoint(values.to_data().get_slice_memory_size()?)?;
        let dictionary = concat(&[values, &new_null_array(values.data_type(), 1)])?;
        return Ok(Source::Coded { codes: places.into(), dictionary });
    }
    let found = BooleanBuffer::collect_bool(places.len(), |row| places[row] < values.len() as u32);
    let places = UInt32Array::new(places.into(), Some(found.into()));
    if let Some(texts) = texts {
        let bytes = places.iter().flatten().map(|place| texts.value(place as usize).len()).sum();
        check_size(bytes).and_then(|()| checkpoint(bytes))?;
    }
    Ok(Source::Plain(take(values, &places, None)?))
}

impl PartialEq for Map {
    fn eq(&self, other: &Self) -> bool {
        // A map that is too long to pack whole is still compared with its parts.
        let may_be_equal =
            self.known_len().zip(other.known_len()).is_none_or(|(ours, theirs)| ours == theirs);
        let is_equal =
            || self.name() == other.name() && (self.name().is_some() || self.packed() == other.packed());
        Arc::ptr_eq(&self.0, &other.0) || may_be_equal && is_equal()
    }
}

impl Eq for Map {}

impl Hash for Map {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name().ok_or_else(|| self.packed()).hash(state);
    }
}

impl fmt::Debug for Map {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Map").finish_non_exhaustive()
    }
}

impl Serialize for Map {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.name() {
            Some(name) => {
                serializer.serialize_bytes(&postcard::to_extend(&name, vec![NAME]).expect("it is plain data"))
            }
            None => self.packed().expect("one without a name is whole").serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Map {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Bytes::deserialize(deserializer)?;
        let [NAME, name @ ..] = &bytes[..] else { return Ok(Self::of_packed(bytes)) };
        let name = postcard::from_bytes(name).map_err(serde::de::Error::custom)?;
        Ok(Self(Arc::new(Forms { name: Some(name).into(), ..Forms::default() })))
    }
}
