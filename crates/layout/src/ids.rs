//! The names of things. Each has its own type: mixing up a slot and a slice is a silent bug.

use std::fmt;

use code::WIDTH;
use serde::{Deserialize, Deserializer, Serialize, de};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($(#[$field:meta])? $inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name($(#[$field])? pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

ids! {
    /// One of a group's 14 places.
    Slot(#[serde(deserialize_with = "below_width")] u8);
    /// Columns that are stored together.
    Family(u8);
    /// A column's place in its schema.
    ColumnId(u16);
    TableId(u64);
    GroupId(u64);
    StripeId(u64);
    /// A place in the catalog's log.
    Snapshot(u64);
    /// One attempt at an append. It is random, so two attempts never share one.
    AppendId(u64);
}

impl Slot {
    pub fn all() -> impl Iterator<Item = Slot> + Clone {
        (0..WIDTH as u8).map(Slot)
    }
}

/// Slots index arrays, so one from a file or a message is checked as it is read.
fn below_width<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u8, D::Error> {
    let slot = u8::deserialize(deserializer)?;
    if usize::from(slot) < WIDTH { Ok(slot) } else { Err(de::Error::custom("a group has no such slot")) }
}

macro_rules! sets {
    ($($name:ident of $item:ident;)*) => {$(
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(u16);

        impl $name {
            pub const EMPTY: Self = Self(0);

            #[inline]
            pub fn insert(&mut self, item: $item) {
                assert!(usize::from(item.0) < WIDTH, "{item:?} is out of range");
                self.0 |= 1 << item.0;
            }

            pub fn remove(&mut self, item: $item) {
                *self = self.without(Self::from_iter([item]));
            }

            #[inline]
            pub fn contains(self, item: $item) -> bool {
                usize::from(item.0) < WIDTH && (self.0 >> item.0) & 1 == 1
            }

            #[inline]
            pub fn contains_all(self, other: Self) -> bool {
                other.without(self).is_empty()
            }

            #[inline]
            pub fn len(self) -> usize {
                (self.0 & ((1 << WIDTH) - 1)).count_ones() as usize
            }

            #[inline]
            pub fn is_empty(self) -> bool {
                self.len() == 0
            }

            #[inline]
            pub fn iter(self) -> impl Iterator<Item = $item> + Clone {
                (0..WIDTH as u8).map($item).filter(move |&item| self.contains(item))
            }

            #[inline]
            pub fn union(self, other: Self) -> Self {
                Self(self.0 | other.0)
            }

            #[inline]
            pub fn without(self, other: Self) -> Self {
                Self(self.0 & !other.0)
            }
        }

        impl FromIterator<$item> for $name {
            fn from_iter<I: IntoIterator<Item = $item>>(items: I) -> Self {
                let mut set = Self::EMPTY;
                items.into_iter().for_each(|item| set.insert(item));
                set
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.debug_set().entries(self.iter().map(|item| item.0)).finish()
            }
        }
    )*};
}

sets! {
    SlotSet of Slot;
    FamilySet of Family;
}
