//! A part of a request that is encoded only once, however many members it is sent to, and however often it is digested.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Debug)]
pub struct Encoded<T>(Arc<(T, OnceLock<Bytes>)>);

impl<T> Encoded<T> {
    pub fn new(value: T) -> Self {
        Encoded(Arc::new((value, OnceLock::new())))
    }
}

impl<T> Clone for Encoded<T> {
    fn clone(&self) -> Self {
        Encoded(self.0.clone())
    }
}

impl<T> Deref for Encoded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: Serialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (value, bytes) = &*self.0;
        let encode = || postcard::to_stdvec(value).expect("messages are plain data").into();
        serializer.serialize_bytes(bytes.get_or_init(encode))
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = Bytes::deserialize(deserializer)?;
        let value = postcard::from_bytes(&bytes).map_err(D::Error::custom)?;
        Ok(Encoded(Arc::new((value, bytes.into()))))
    }
}
