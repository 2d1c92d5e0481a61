# 1701. Replies were lost, or given to the wrong end

**Fixed.** A search of other projects' bug reports found it. A download of 400 + 90,000 bytes was stored as 400, and no counter rose.

**Cause.** By their makers' documents, Meraki and nProbe put the replies in fields 23 and 24, which were read only in place of 1 and 2. And field 239, which may say that the destination began the connection, was not read.

**Fix.** Field 239 is obeyed. Other exporters have the flow's own packets in 23 and 24, so the operator declares `outgoing_counts`. Until then those fields are stored in columns of their own, and a flow in which they differ counts as `undeclared`.

**Tests.** `tests/listeners/test_records_of_both_directions.py`, and `crates/collector/src/parse/tests/counts.rs`.
