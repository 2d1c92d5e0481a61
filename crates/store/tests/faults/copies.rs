//! More tiny fragments than there are descriptors for.

use crate::disk::MemoryDisk;
use crate::open;
use crate::sample::Sample;

#[tokio::test]
async fn copies_spare_the_disk_and_hide_no_damage_once_they_are_shed() {
    let disk = MemoryDisk::new();
    let (store, samples) =
        (open(&disk).await, Vec::from_iter((1..=2100).map(|id| Sample::new(id, 3, &[9, 4, 12]))));
    for sample in &samples {
        sample.commit(&store).await;
        store.seal(&sample.name()).await.unwrap();
        sample.read(&store, 3).unwrap();
    }
    for (_, file) in disk.names.lock().iter().filter(|(name, _)| name.starts_with("fragments")) {
        *file.written.lock().last_mut().unwrap() ^= 1;
    }
    let (first, last) = (&samples[0], &samples[samples.len() - 1]);
    assert!(first.read(&store, 3).is_err(), "it has a descriptor, and is read from the disk");
    assert_eq!([last.read(&store, 2), last.read(&store, 3)], [Ok(()); 2]);
    store.shed_caches();
    assert!(last.read(&store, 3).is_err() && !store.holds(&last.name(), last.slot()));
}
