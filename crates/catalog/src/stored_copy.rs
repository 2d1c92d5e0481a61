//! What the directory of a stopped peer tells of its snapshots' numbers, for a restore.

use std::io;

use consensus::Image;
use format::Program;
use host::Disk;

use crate::machine::Replicated;

/// Only a voter's directory has a log. Any other allows every number that some log could.
pub struct StoredCopy {
    /// The number of the last append's snapshot. No client need have seen that of any later entry.
    pub last_append: u64,
    /// The numbers can leap past this one, and no further.
    pub highest_restorable: u64,
    /// That of the last entry, or 0 without a log.
    pub last_term: u64,
}

impl StoredCopy {
    /// It changes no file, and fails if `program` must not run on this disk.
    pub fn read(disk: &dyn Disk, program: Program) -> io::Result<StoredCopy> {
        crate::gate::read_from(disk)?.map_or(Ok(()), |gate| program.check(gate)).map_err(io::Error::other)?;
        let Some(image) = Image::<Replicated>::load(disk, None)? else {
            return Ok(StoredCopy {
                last_append: 0,
                last_term: 0,
                highest_restorable: records::HIGHEST_RESTORABLE,
            });
        };
        let last_term = image.last().leader_id.term;
        let (Replicated(state), _) = image.committed_state(&[])?;
        let numbers = &state.common.lost;
        Ok(StoredCopy {
            last_append: numbers.number_of(state.last_append()),
            highest_restorable: numbers.highest_restorable(),
            last_term,
        })
    }
}
