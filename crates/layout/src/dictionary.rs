//! One column's labels.
//!
//! A label is *erased* once all its rows have been purged. Its id stays taken and reads as the empty string, since purged rows
//! may share a stripe with others. Editions go on naming the digest that the dictionary had at each length, so those digests are
//! *pinned* where they can no longer be worked out. A hash of a text would confirm a guess at it, so from version 3 on labels are
//! admitted with a pin that is made of a salt alone.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::labels::MAX_LABEL_BYTES;
use crate::{Digest, MAX_LABELS, Snapshot, TextKey};

const MAX_BYTES: usize = 48 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    pub at: Snapshot,
    /// Only rows with an earlier time use the erased labels.
    pub before: i64,
}

impl Erasure {
    pub(crate) fn and(self, other: Erasure) -> Erasure {
        Erasure { at: self.at.max(other.at), before: self.before.max(other.before) }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Arc<str>>", into = "Vec<Arc<str>>")]
pub struct Dictionary {
    texts: Vec<Arc<str>>,
    ids: HashMap<Arc<str>, u32, FixedState>,
    bytes: usize,
    digest: Digest,
    /// By length.
    pins: BTreeMap<usize, Digest>,
    pub(crate) erasure: Option<Erasure>,
}

impl Dictionary {
    pub fn id(&self, text: &str) -> Option<u32> {
        self.ids.get(text).copied()
    }

    pub fn text(&self, id: u32) -> Option<&str> {
        self.texts.get(id as usize).map(|text| &**text)
    }

    pub fn is_erased(&self, id: u32) -> bool {
        self.text(id) == Some("")
    }

    pub fn len(&self) -> usize {
        self.texts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }

    /// The digest that it had with so many labels, if it ever had.
    pub(crate) fn digest_of_first(&self, count: usize) -> Option<Digest> {
        match count.checked_sub(1) {
            None => Some(Digest::EMPTY),
            Some(last) if self.pins.is_empty() => self.digests_of_texts().nth(last),
            Some(_) => self.pins.get(&count).copied(),
        }
    }

    fn digests_of_texts(&self) -> impl Iterator<Item = Digest> {
        self.texts.iter().scan(Digest::EMPTY, |digest, text| {
            *digest = digest.mix_bytes(text.as_bytes());
            Some(*digest)
        })
    }

    fn pin_earlier_lengths(&mut self) {
        if self.pins.is_empty() {
            self.pins = (1..).zip(self.digests_of_texts()).collect();
        }
    }

    /// Addresses and the empty string have tags of their own, and never become labels.
    pub(crate) fn would_admit(&self, text: &str) -> bool {
        self.len() < MAX_LABELS
            && text.len() <= MAX_LABEL_BYTES.min(MAX_BYTES.saturating_sub(self.bytes))
            && matches!(TextKey::of(text, self), TextKey::Opaque(_))
    }

    pub(crate) fn push_unsalted(&mut self, text: &str) {
        self.push(text.into());
        if !self.pins.is_empty() {
            self.pins.insert(self.len(), self.digest);
        }
    }

    fn push(&mut self, text: Arc<str>) {
        self.bytes += text.len();
        self.digest = self.digest.mix_bytes(text.as_bytes());
        if !text.is_empty() {
            self.ids.insert(text.clone(), self.texts.len() as u32);
        }
        self.texts.push(text);
    }

    /// It must admit one of them at least.
    pub(crate) fn push_salted(&mut self, texts: &[String], salt: u64) {
        self.pin_earlier_lengths();
        let digest = self.digest.mix(salt);
        for text in texts {
            if self.would_admit(text) {
                self.push(text.as_str().into());
            }
        }
        self.digest = digest;
        self.pins.insert(self.len(), digest);
    }

    pub(crate) fn erase(&mut self, ids: impl Iterator<Item = u32>, erasure: Erasure) {
        self.pin_earlier_lengths();
        for id in ids {
            let text = std::mem::take(&mut self.texts[id as usize]);
            self.bytes -= text.len();
            self.ids.remove(&text);
        }
        self.erasure = Some(self.erasure.into_iter().fold(erasure, Erasure::and));
    }
}

/// Version 2 stores just the texts. Pins come before those as a note in hexadecimal digits, after an empty string, which version 2
/// never has.
type Note = (BTreeMap<usize, Digest>, Option<Erasure>);

fn note_in(stored: &[Arc<str>]) -> Option<Note> {
    let [_, digits] = stored.first_chunk().filter(|[mark, _]| mark.is_empty())?;
    let byte = |at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok();
    postcard::from_bytes(&(0..digits.len()).step_by(2).map(byte).collect::<Option<Vec<_>>>()?).ok()
}

impl From<Vec<Arc<str>>> for Dictionary {
    fn from(stored: Vec<Arc<str>>) -> Dictionary {
        let (mut dictionary, note) = (Dictionary::default(), note_in(&stored));
        stored.into_iter().skip(if note.is_some() { 2 } else { 0 }).for_each(|text| dictionary.push(text));
        let (pins, erasure) = note.unwrap_or_default();
        let digest = pins.get(&dictionary.len()).copied().unwrap_or(dictionary.digest);
        Dictionary { digest, pins, erasure, ..dictionary }
    }
}

impl From<Dictionary> for Vec<Arc<str>> {
    fn from(Dictionary { texts, pins, erasure, .. }: Dictionary) -> Self {
        if pins.is_empty() {
            return texts;
        }
        let note = postcard::to_stdvec::<Note>(&(pins, erasure)).expect("it can be serialised");
        let digits: String = note.iter().map(|byte| format!("{byte:02x}")).collect();
        ["".into(), digits.into()].into_iter().chain(texts).collect()
    }
}
