//! The texts of the views and rollups that requests without a date have ended. Only an administrator's purge deletes one.
//!
//! Only the voters hold them. Each name has *pages*, and a page has one whole text and the differences of later ones from it.
//! A text that its name's last page has already takes no more room.

mod edits;

use std::sync::Arc;

use imbl::OrdMap;
use layout::Snapshot;
use serde::{Deserialize, Serialize};

/// Over two years of a view whose time bound is replaced every minute, or 20,000 unrelated texts of 1 KiB.
pub const MOST_TEXT_BYTES: usize = 32 << 20;

/// A page is full once its differences take this much, and as much as its whole text.
const PAGE_BYTES: usize = 16 << 10;
/// What a page takes beside its name and its texts.
const PAGE_OVERHEAD: usize = 256;
/// A part of a checkpoint, or a listing, ends once it has so much.
const PORTION_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Text {
    /// As [`layout::SqlView`] has them.
    View { columns: Vec<String>, query: String },
    /// Its `CREATE ROLLUP` statement.
    Rollup(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndedText {
    pub name: String,
    /// The last time that it ended.
    pub ended: Snapshot,
    pub text: Text,
}

/// Which texts to list. They are in the order of their names, and each name's newest comes first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WantedTexts {
    pub name: Option<String>,
    pub offset: u64,
    pub limit: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TextListing {
    /// Long texts may end it before its limit.
    pub texts: Vec<EndedText>,
    /// How many the name has, or all names have.
    pub count: u64,
    /// The room that all names take.
    pub bytes: u64,
}

/// A name, and the number of one of its pages.
pub(crate) type PageId = (Arc<str>, u64);

/// When a text ended, and its difference from its page's base.
type Entry<'a> = (Snapshot, &'a [u8]);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Page {
    base: Box<[u8]>,
    /// A list of [`Entry`], oldest first. Packed, they take a third of the room.
    entries: Box<[u8]>,
    count: u32,
}

impl Page {
    fn new(base: &[u8], entries: &[Entry]) -> Arc<Page> {
        let packed = postcard::to_allocvec(entries).expect("bytes and numbers can be written");
        Arc::new(Page { base: base.into(), entries: packed.into(), count: entries.len() as u32 })
    }

    fn entries(&self) -> Vec<Entry<'_>> {
        postcard::from_bytes(&self.entries).expect("`Page::new` wrote them")
    }

    fn bytes(&self, (name, _): &PageId) -> usize {
        PAGE_OVERHEAD + name.len() + self.base.len() + self.entries.len()
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Texts {
    pages: OrdMap<PageId, Arc<Page>>,
    bytes: usize,
}

impl Texts {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn pages_of(&self, name: &str) -> impl DoubleEndedIterator<Item = (&PageId, &Arc<Page>)> {
        self.pages.range((Arc::from(name), 0)..=(Arc::from(name), u64::MAX))
    }

    fn put(&mut self, id: PageId, page: Arc<Page>) {
        self.bytes += page.bytes(&id);
        self.bytes -= self.pages.insert(id.clone(), page).map_or(0, |old| old.bytes(&id));
    }

    /// Gives whether it is new.
    pub(crate) fn keep(&mut self, name: &str, text: &Text, ended: Snapshot) -> bool {
        let text = postcard::to_allocvec(text).expect("strings can be written");
        let last = self.pages_of(name).next_back().map(|(id, page)| (id.clone(), page.clone()));
        if let Some((id, page)) = &last {
            let (difference, mut entries) = (edits::difference(&page.base, &text), page.entries());
            entries.retain(|(_, other)| *other != difference);
            let is_new = entries.len() == page.count as usize;
            if !is_new || page.entries.len() < PAGE_BYTES.max(page.base.len()) {
                entries.push((ended, &difference));
                self.put(id.clone(), Page::new(&page.base, &entries));
                return is_new;
            }
        }
        let id = last.map_or_else(|| (name.into(), 0), |((name, number), _)| (name, number + 1));
        self.put(id, Page::new(&text, &[(ended, &edits::difference(&text, &text))]));
        true
    }

    /// Spares those that ended after `seen`.
    pub(crate) fn purge(&mut self, seen: Snapshot) {
        for (id, page) in std::mem::take(self).pages {
            let mut entries = page.entries();
            entries.retain(|&(ended, _)| ended > seen);
            if entries.len() == page.count as usize {
                self.put(id, page);
            } else if !entries.is_empty() {
                self.put(id, Page::new(&page.base, &entries));
            }
        }
    }

    pub fn list(&self, WantedTexts { name, offset, limit }: &WantedTexts) -> TextListing {
        let mut pages = match name {
            Some(name) => Vec::from_iter(self.pages_of(name)),
            None => Vec::from_iter(&self.pages),
        };
        pages.chunk_by_mut(|(a, _), (b, _)| a.0 == b.0).for_each(<[_]>::reverse);
        let mut listing = TextListing { bytes: self.bytes as u64, ..TextListing::default() };
        let mut listed_bytes = 0;
        for ((name, _), page) in pages {
            let skipped = offset.saturating_sub(listing.count);
            listing.count += u64::from(page.count);
            let mut entries = None;
            for place in (0..u64::from(page.count).saturating_sub(skipped)).rev() {
                if listing.texts.len() as u64 >= *limit || listed_bytes >= PORTION_BYTES {
                    break;
                }
                let (ended, difference) = entries.get_or_insert_with(|| page.entries())[place as usize];
                let text = edits::restore(&page.base, difference);
                listed_bytes += text.len();
                let text = postcard::from_bytes(&text).expect("`keep` wrote it");
                listing.texts.push(EndedText { name: name.to_string(), ended, text });
            }
        }
        listing
    }

    pub(crate) fn into_parts(self) -> impl Iterator<Item = Vec<(PageId, Arc<Page>)>> + Send {
        let mut pages = self.pages.into_iter();
        std::iter::from_fn(move || {
            let (mut part, mut bytes) = (Vec::new(), 0);
            while bytes < PORTION_BYTES
                && let Some((id, page)) = pages.next()
            {
                bytes += page.bytes(&id);
                part.push((id, page));
            }
            (!part.is_empty()).then_some(part)
        })
    }

    /// It shares the pages that `like` has too.
    pub(crate) fn put_back(&mut self, part: Vec<(PageId, Arc<Page>)>, like: Option<&Texts>) {
        for (id, page) in part {
            let same = like.and_then(|like| like.pages.get(&id)).filter(|other| **other == page).cloned();
            self.put(id, same.unwrap_or(page));
        }
    }
}
