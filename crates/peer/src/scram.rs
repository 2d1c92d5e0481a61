//! The keys of SCRAM-SHA-256 (RFC 5802 and 7677), by which a client proves that it has a token without sending it.
//!
//! A client does not say which token it has, so all tokens share one salt, and its proof is tried against each. A
//! salt guards passwords that can be guessed, and a token is random.

use std::num::NonZeroU32;

use catalog::{Verifier, Warrant};
use ring::digest::{SHA256, digest};
use ring::{hmac, pbkdf2};

pub const SALT: &[u8] = b"shardcount token";
/// The fewest that all drivers accept.
pub const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
/// HMAC pads a shorter key with zeros, and takes the SHA-256 of a longer one in its place.
pub(crate) const BLOCK_BYTES: usize = 64;

pub type Key = [u8; 32];

fn sign(key: &Key, message: &[u8]) -> Key {
    let signature = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    signature.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn hash(bytes: &[u8]) -> Key {
    digest(&SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// What a client has shown of its token. The keys take a millisecond to derive, so that waits until they are needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Secret {
    /// As HMAC takes it.
    Token([u8; BLOCK_BYTES]),
    Proven(Warrant),
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Secret").finish_non_exhaustive()
    }
}

impl Secret {
    pub fn of(token: &str) -> Secret {
        let padded =
            |key: &[u8]| Secret::Token(std::array::from_fn(|place| key.get(place).copied().unwrap_or(0)));
        if token.len() > BLOCK_BYTES { padded(&hash(token.as_bytes())) } else { padded(token.as_bytes()) }
    }

    pub fn warrant(self) -> Warrant {
        match self {
            Secret::Token(token) => keys(&token).0,
            Secret::Proven(warrant) => warrant,
        }
    }
}

/// The client's and the server's.
fn keys(token: &[u8]) -> (Warrant, Key) {
    let mut salted = Key::default();
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATIONS, SALT, token, &mut salted);
    (Warrant(sign(&salted, b"Client Key")), sign(&salted, b"Server Key"))
}

pub(crate) fn stored_key(Warrant(client_key): Warrant) -> Key {
    hash(&client_key)
}

pub fn verifier(token: &str) -> Verifier {
    let (client_key, server_key) = keys(token.as_bytes());
    Verifier { stored_key: stored_key(client_key), server_key }
}

/// If the proof is of this verifier's token, the client's key and the signature that proves this peer to the client in turn.
pub(crate) fn check(verifier: &Verifier, transcript: &str, proof: &Key) -> Option<(Secret, Key)> {
    let mask = sign(&verifier.stored_key, transcript.as_bytes());
    let client_key = Warrant(std::array::from_fn(|place| proof[place] ^ mask[place]));
    // How long this comparison takes tells nothing: the client can neither know nor steer the hash.
    (stored_key(client_key) == verifier.stored_key)
        .then(|| (Secret::Proven(client_key), sign(&verifier.server_key, transcript.as_bytes())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_of_any_length_gives_its_key_and_what_peers_keep_of_it_does_not() {
        for token in [16, 64, 65, 128].map(|length| "x".repeat(length)) {
            let warrant = Secret::of(&token).warrant();
            assert_eq!(stored_key(warrant), verifier(&token).stored_key);
            assert_ne!(keys(&crate::root_fingerprint(&token).0).0, warrant, "{} bytes", token.len());
            assert_eq!(keys(&crate::fingerprint(&token).0).0 == warrant, token.len() > BLOCK_BYTES);
        }
    }
}
