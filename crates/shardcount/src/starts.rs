//! Notices a backup that was unpacked over a peer's directory, and so lies among files of a later time.
//!
//! Those are sound by every checksum. A later log of the catalog would undo the restore, or stop the cluster.
//!
//! So each start leaves its number twice: in a file, and then as the name of another. A copy overwrites the first, and leaves
//! the later name. No crash does that, since the number is synced before the name is made. What cannot be read shows nothing.

use std::io;

use host::Disk;

const COUNT: &str = "count";
const DRAFT: &str = "unfinished";

/// What a directory says of one peer's starts in it.
pub struct Starts {
    dir: String,
    counted: Option<u32>,
    named: Vec<u32>,
}

impl Starts {
    /// `owner` tells the peer from any other whose files may have been copied here.
    pub fn read(disk: &dyn Disk, owner: &str) -> Starts {
        let dir = format!("starts/{owner}");
        let bytes = disk.open(&format!("{dir}/{COUNT}")).and_then(|file| file.read(8, 0)).unwrap_or_default();
        let counted = bytes.first_chunk().map(|&first| u32::from_le_bytes(first));
        let named = disk.list(&dir).unwrap_or_default().iter().filter_map(|it| it.parse().ok()).collect();
        Starts { dir, counted: counted.filter(|&count| with_complement(count) == bytes), named }
    }

    pub fn are_mixed(&self) -> bool {
        self.counted.is_some_and(|counted| self.named.iter().any(|&named| named > counted))
    }

    pub fn add_one(self, disk: &dyn Disk) -> io::Result<()> {
        let Starts { dir, counted, named } = self;
        let next = named.iter().copied().chain(counted).max().unwrap_or(0).saturating_add(1);
        let draft = disk.create(&format!("{dir}/{DRAFT}"))?;
        draft.write_at(&with_complement(next), 0)?;
        draft.sync()?;
        disk.rename(&format!("{dir}/{DRAFT}"), &format!("{dir}/{COUNT}"))?;
        disk.sync_dir(&dir)?;
        disk.create(&format!("{dir}/{next}"))?;
        named.iter().try_for_each(|earlier| disk.remove(&format!("{dir}/{earlier}")))?;
        disk.sync_dir(&dir)
    }
}

fn with_complement(count: u32) -> Vec<u8> {
    [count, !count].map(u32::to_le_bytes).concat()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn an_earlier_count_is_noticed_and_a_damaged_one_is_not_believed() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let (disk, count) = (host::LocalDisk::new(root.path()), root.path().join("starts/p1/count"));
        let starts = || Starts::read(&disk, "p1");
        starts().add_one(&disk)?;
        let backup = fs::read(&count)?;
        starts().add_one(&disk)?;
        assert!(!starts().are_mixed());
        fs::write(&count, backup)?;
        assert!(starts().are_mixed() && !Starts::read(&disk, "p2").are_mixed());
        fs::write(&count, [0; 8])?;
        assert!(!starts().are_mixed());
        starts().add_one(&disk)?;
        assert_eq!((starts().counted, starts().named), (Some(3), vec![3]));
        Ok(())
    }
}
