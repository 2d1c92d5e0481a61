//! A field of a stored directory, which is unpacked when it is first used.
//!
//! Most steps need only a stripe's padding. Unpacking its times, snapshots and bounds would cost them more than the scan.

use std::fmt::{self, Debug, Formatter};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, LazyLock};

/// Is told how many more bytes a directory takes, whenever a part of it has been unpacked.
pub type OnGrowth = Arc<dyn Fn(usize) + Send + Sync>;

type Unpacking<T> = LazyLock<T, Box<dyn FnOnce() -> T + Send>>;

pub(super) enum Lazy<T> {
    Ready(T),
    /// With the bytes that it took at first.
    Packed(Box<Unpacking<T>>, usize),
}

pub(super) trait ByteLen {
    fn byte_len(&self) -> usize;
}

impl<T: ByteLen> Lazy<T> {
    /// `unpack` owns so many `bytes`, which are freed once it has run.
    pub fn packed(
        bytes: usize,
        on_growth: &OnGrowth,
        unpack: impl FnOnce() -> T + Send + 'static,
    ) -> Lazy<T> {
        let on_growth = on_growth.clone();
        let unpack = move || {
            let value = unpack();
            on_growth(value.byte_len().saturating_sub(bytes));
            value
        };
        Lazy::Packed(Box::new(LazyLock::new(Box::new(unpack))), bytes)
    }

    /// Without what [`OnGrowth`] has been told.
    pub fn first_byte_len(&self) -> usize {
        match self {
            Lazy::Ready(value) => value.byte_len(),
            Lazy::Packed(_, bytes) => size_of::<Self>() + 2 * size_of::<Unpacking<T>>() + bytes,
        }
    }
}

impl<T> Deref for Lazy<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        match self {
            Lazy::Ready(value) => value,
            Lazy::Packed(unpacking, _) => unpacking,
        }
    }
}

impl<T> DerefMut for Lazy<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        match self {
            Lazy::Ready(value) => value,
            Lazy::Packed(unpacking, _) => unpacking,
        }
    }
}

impl<T> From<T> for Lazy<T> {
    fn from(value: T) -> Lazy<T> {
        Lazy::Ready(value)
    }
}

impl<T: FromIterator<i64>> FromIterator<i64> for Lazy<T> {
    fn from_iter<I: IntoIterator<Item = i64>>(values: I) -> Lazy<T> {
        Lazy::Ready(values.into_iter().collect())
    }
}

impl<T: Default> Default for Lazy<T> {
    fn default() -> Lazy<T> {
        Lazy::Ready(T::default())
    }
}

impl<T: Clone> Clone for Lazy<T> {
    fn clone(&self) -> Lazy<T> {
        Lazy::Ready(T::clone(self))
    }
}

impl<T: Debug> Debug for Lazy<T> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        T::fmt(self, out)
    }
}

impl<T: PartialEq> PartialEq for Lazy<T> {
    fn eq(&self, other: &Lazy<T>) -> bool {
        **self == **other
    }
}

impl<T: Eq> Eq for Lazy<T> {}
