# 1048. `load` stored changed values from a damaged compressed file

**Fixed.** A review of the project's documents found it.

**How it showed.** One flipped bit stored 9000 for 1000, and then the load failed.

**Cause.** Rows were sent before the checksum at the file's end had been read.

**Fix.** A compressed input is unpacked to its end first, and only the bytes that were checked are then loaded. zstd without a checksum still shows only damage to its structure.

**Cost.** It is unpacked twice. A compressed pipe is copied to `TMPDIR`, and nothing is sent until it ends.

**Tests.** `tests/files/test_files_stored_wrongly.py`, and `test_one_reading_for_a_file.py` for a pipe.
