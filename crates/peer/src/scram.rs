//! The keys of SCRAM-SHA-256 (RFC 5802 and 7677), by which a client proves that it has a token without sending it.
//!
//! A client does not say which token it has, so all tokens share one salt, and its proof is tried against each. A
//! salt guards passwords that can be guessed, and a token is random.

use std::num::NonZeroU32;

use catalog::Verifier;
use ring::digest::{SHA256, digest};
use ring::{hmac, pbkdf2};

pub const SALT: &[u8] = b"shardcount token";
/// The fewest that all drivers accept.
pub const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();

pub type Key = [u8; 32];

fn sign(key: &Key, message: &[u8]) -> Key {
    let signature = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    signature.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn hash(key: &Key) -> Key {
    digest(&SHA256, key).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

pub fn verifier(token: &str) -> Verifier {
    let mut salted = Key::default();
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, ITERATIONS, SALT, token.as_bytes(), &mut salted);
    Verifier { stored_key: hash(&sign(&salted, b"Client Key")), server_key: sign(&salted, b"Server Key") }
}

/// If the proof is of this verifier's token, the signature that proves this peer to the client in turn.
pub(crate) fn check(verifier: &Verifier, transcript: &str, proof: &Key) -> Option<Key> {
    let mask = sign(&verifier.stored_key, transcript.as_bytes());
    let client_key = std::array::from_fn(|place| proof[place] ^ mask[place]);
    // How long this comparison takes tells nothing: the client can neither know nor steer the hash.
    (hash(&client_key) == verifier.stored_key).then(|| sign(&verifier.server_key, transcript.as_bytes()))
}
