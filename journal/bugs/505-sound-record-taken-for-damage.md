# 505. The store took a sound record that it could not decode for damage

**Fixed.**

**How it showed.** Found by reading, before any format had changed. A record with a sound checksum and a known version that did not decode counted as damaged.
The log's scan passed over it, so its segment could be deleted, and a sealed fragment was condemned. One field added without a new version would have done that on every upgraded peer at once.
Bytes left over after a record were ignored. The catalog had the first fault as [bug 268](268-another-version-taken-for-damage.md), and still ignored every error in its `periods` file.

**Fix.** Such a record keeps the peer from starting, with the file's name, and no file is changed before all have been read. A fragment's directory and lanes are read only when needed, so
one of those stops the running peer, and is not condemned meanwhile. Bytes that are left over are an error.

The fix has a cost of its own: a malformed piece from a faulty writer, once logged, would stop its member at every start. So a member now decodes the whole of a piece's frame before it logs it.

**Tests.** `store/tests/faults/versions.rs`, and `tests/golden/test_records_of_another_version.py` for eight kinds of file.
