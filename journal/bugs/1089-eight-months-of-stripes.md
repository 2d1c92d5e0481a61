# 1089. Some months of stripes take every voter past its memory

**Open.** A review of the documents found it. It was only computed.

**Cause.** Every voter keeps all cells' stripes in memory.

**Fix.** None has been tried yet.

**What is left.** With 9,000 peers, some months of stripes take every voter past the default `memory_mib`. **Meanwhile.** Raise it, or shorten the retention.

**Tests.** None yet.
