# Writing zeros ahead of the log

## The problem

A member of a feed's home syncs a record of under 1 kB for each append, and its device took 18 kB for each. That was 121 bytes for each byte that it kept, on a switch's eMMC.
A sync that makes a file longer also commits ext4's journal. [storage.md](storage.md) had rejected writing ahead as doubling the bytes. It doubles the program's, and cuts the device's to a third.

## The options

| option | verdict |
| --- | --- |
| Fill each segment of 8 MiB with zeros when it is begun | A segment is begun at every restart and after every idle spell, and a bulk load would write everything twice. Not built |
| `fallocate` | The first write to each block still changes the extents, and so commits the journal. Not tried |
| Use dead segments again | It saves the zeros, a seventh of what is left. But old records would stay on the disk after their rows were deleted, or their slot erased. Not built |
| **Zeros after a write that makes the file longer, once the head has had 64 small ones** | Chosen. As many zeros as the file has bytes, at most 256 KiB, and none on a full disk (`store::head`) |

No format changes. To every version's reader the zeros are a torn tail.

## What it gains

14 peers took 28 appends a second of 65 rows on average. One, which was no voter, had ext4 on a loop device to itself. One run of 800 appends each:

| | bytes at the device for an append |
| --- | ---: |
| before | 18,545 |
| after | **6,359** |

By that ratio the 121 bytes for each one kept are now 41, against a target of 40. That is computed, since this run had no appends of `errors`.

**The floor** is one block of 4 kB for each sync. A record of 900 bytes crosses into a second block one time in five, and the zeros are as many as its bytes, which makes 5.9 kB.
Only fewer syncs would go lower, and appends would wait for those. A voter's own log still grows at each sync, and was not changed.

## What it nearly broke

The store noticed that its log had been replaced by an older copy from the file's length: before and after each write, and in its probe. With zeros ahead, an older copy is as long as the head.
A piece would have been acknowledged that only a deleted file had. So those checks now also read the last record's marker from the file that has the name (`Head::is_in_place`, `Place::is_reached_on`).
`crates/store/tests/faults/log.rs` has a test of each.
