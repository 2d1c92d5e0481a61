//! Makes a sealed file's bytes, a lane at a time.
//!
//! A lane is unpacked, checked and compressed in a turn of its own on the compute pool. So a query on a peer with one core
//! waits for one lane at most, and only one lane is ever unpacked.

use std::sync::Arc;
use std::time::Duration;

use host::{Host, Priority};
use layout::{Digest, Directory, Lane, PieceHashes, Slot};
use pack::Packed;

use crate::sealed::{Body, Parts};
use crate::whole::check_of;
use crate::{FragmentError, Manifest, StoreError};

/// A lane is there unpacked, as its compressor's copies, and in the file.
const BYTES_FOR_A_SYMBOL: usize = 32;
/// A cache that makes way does not give its pages back at once, so it is asked some turns before they are needed.
const BYTES_AHEAD: usize = 8 << 20;
/// With fewer symbols in a turn, waking a thread would be much of the work.
const LEAST_IN_A_TURN: usize = 1 << 16;

type Result<T> = std::result::Result<T, StoreError>;

pub(crate) struct Sealing {
    manifest: Manifest,
    slot: Slot,
    directory: Arc<Directory>,
    hashes: PieceHashes,
    body: Body,
    last: Option<Lane>,
}

impl Sealing {
    pub fn new(manifest: Manifest, slot: Slot, directory: Arc<Directory>) -> Sealing {
        let (hashes, body) = (PieceHashes::new(&directory), Body::new(&manifest, &directory));
        Sealing { manifest, slot, directory, hashes, body, last: None }
    }

    /// Takes the `lanes` in order. It is [`StoreError::WrongDigest`] unless they and the directory are those that the
    /// encoder made.
    pub async fn run(
        mut self,
        host: &Host,
        priority: Priority,
        mut lanes: impl Iterator<Item = std::result::Result<(Lane, Packed), FragmentError>> + Send + 'static,
    ) -> Result<Parts> {
        loop {
            // Caches make way. Sealing frees memory in the end, so it goes on whatever the answer.
            let bytes = (self.directory.lines() + LEAST_IN_A_TURN) * BYTES_FOR_A_SYMBOL + BYTES_AHEAD;
            _ = host.memory().room(bytes, Duration::ZERO).await;
            let turn = move || Ok::<_, StoreError>((self.add_some(&mut lanes)?, self, lanes));
            let has_more;
            (has_more, self, lanes) = host.compute(priority, turn).await?;
            if !has_more {
                drop(lanes);
                return host.compute(priority, move || self.finish()).await;
            }
        }
    }

    /// Returns whether there may be more.
    fn add_some(
        &mut self,
        lanes: impl Iterator<Item = std::result::Result<(Lane, Packed), FragmentError>>,
    ) -> Result<bool> {
        let mut count = 0;
        for next in lanes {
            let (lane, packed) = next?;
            if self.last.replace(lane) >= Some(lane) || packed.len() != self.directory.lane_len(lane) {
                return Err(StoreError::WrongDigest);
            }
            if !packed.is_zero() {
                let symbols = packed.to_vec();
                self.hashes.add(&self.directory, lane, &symbols);
                self.body.add(lane, &Packed::compress(&symbols));
                count += symbols.len();
            }
            if count >= LEAST_IN_A_TURN {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn finish(self) -> Result<Parts> {
        let Sealing { manifest, slot, directory, hashes, body, .. } = self;
        let Manifest { name, digests, checks, .. } = &manifest;
        let pieces = hashes.finish(slot, &directory);
        let is_authentic = [checks.len(), pieces.len()] == [name.appends as usize; 2]
            && checks.last() == Some(&check_of(name.digest))
            && digests.get(usize::from(slot.0)) == Some(&Digest::of_pieces(&pieces));
        if is_authentic {
            Ok(body.into_file(manifest, slot, &directory))
        } else {
            Err(StoreError::WrongDigest)
        }
    }
}
