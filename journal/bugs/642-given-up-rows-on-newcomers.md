# 642. Given-up rows were missed if newcomers joined another cell after `recover`

**Fixed.**

**How it showed.** Five members of an open stripe had joined in the lost end. They were restarted after the recovery, as the manual says, when their cell was full again. The stripe's acknowledged rows never reached the trash.

**Cause.** A peer asks for the cell of its sealed fragments, and these had only pieces. A cell searches only its own peers, and does not count a piece that fewer than ten have.

**Fix.** A peer without fragments asks for the cell of its pieces.

**Tests.** `recovery/test_given_up_rows_on_newcomers.py`.
