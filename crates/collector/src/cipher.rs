//! The records of the files whose keys are in [escrow](peer::Escrow). Each is a random nonce and some encrypted bytes.

use format::record;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

pub struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 256 bits")))
    }

    /// Appends a record with this `content`.
    pub fn push(&self, bytes: Vec<u8>, content: Vec<u8>, random: [u8; 32]) -> Vec<u8> {
        record::push(bytes, |mut bytes| {
            bytes.extend(self.seal(content, random));
            bytes
        })
    }

    /// The payload of such a record.
    pub fn seal(&self, mut content: Vec<u8>, random: [u8; 32]) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = *random.first_chunk().expect("a nonce is shorter");
        (self.0.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut content))
            .expect("a record is far below the cipher's limit");
        [&nonce[..], &content].concat()
    }

    /// The content of a record's payload. `None` if this is the wrong key.
    pub fn open(&self, payload: &[u8]) -> Option<Vec<u8>> {
        let (&nonce, sealed) = payload.split_first_chunk()?;
        let (nonce, mut content) = (Nonce::assume_unique_for_key(nonce), sealed.to_vec());
        let length = self.0.open_in_place(nonce, Aad::empty(), &mut content).ok()?.len();
        content.truncate(length);
        Some(content)
    }
}
