# 1006. One bad bit on each of five peers loses a whole stripe

**Open.** A review of the documents found it. Every append still had 13 sound pieces.

**Cause.** One bad record condemns a member's whole fragment.

**Fix.** None has been tried yet.

**What is left.** Rot on five members of a stripe at once loses the stripe, even if it is in different appends. **Meanwhile.** Replace failing disks early.

**Tests.** `tests/durability/test_acknowledged_and_gone.py`.
