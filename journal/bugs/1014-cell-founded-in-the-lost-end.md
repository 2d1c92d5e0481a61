# 1014. The given-up rows of a cell that was founded in the lost end never reached the trash

**Fixed.** A review of the journal found it. The cell's peers came back seven at a time, and status counted nothing outstanding.

**Cause.** A peer that brings fragments was put into their cell only if the catalog knew that cell. Otherwise it was dealt to another, whose search passes over foreign ids.

**Fix.** While a salvage is open, such a peer founds its cell again. Cell ids may now have gaps, so dealing no longer takes a cell's place for its id.

**Cost.** Those peers refuse appends until their cell has 14.

**Tests.** `test_given_up_rows_of_a_cell_that_was_founded_in_the_lost_end_come_back`.
