# 1023. A second cluster is founded under the same ids

**Fixed.** Found by a review of the project's documents. It was only read.

**Cause.** `found` looked only at the peer's directory, which may have been emptied.

**Fix.** `found` is now a request to the running first seed, which keeps it only in memory ([foundings](../foundings.md)). An image of a disk, or of all a machine's files, holds none. The permits and notes below are gone.

**The first fix.** It refuses if it was run before and its permit is gone. A peer that cannot lock its directory no longer starts.
Once the cluster exists, the first seed notes that beside its file, if it may write there. That note voids any permit, and `found` refuses. So an image of its disk founds nothing.

**Why no file can cover all.** An image from before the founding of all that the first seed can write to, put back without a reboot and with all other seeds empty, is bit for bit the cluster's first start, and hears the same. Whatever lets the one found lets the other.
A permit that expired would break a late first start, and still not stop an early loss ([248](248-one-more-step-after-init.md)). One that named its inode would stop copies of files, but no image of a disk.

**The boot.** The permit of `found` names the machine's boot, which an image of a disk lacks. A first seed that starts in another boot sets that permit aside. That covers systemd, where the note cannot be written.
The cost is that a reboot before the founding needs `found` again. The permits of `init`, `dev` and `host` name no boot, since their clusters must form with no further step. The test changes the boot in the permit, and reboots nothing.
The note is written a moment after the founding. If the first seed dies in between, it has none until its next start.

**Tests.** `test_founded_once.py`.
