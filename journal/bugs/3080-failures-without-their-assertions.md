# 3080. CI's summary did not say which assertion failed

**Fixed.** An independent review of the unsteady tests found it: three failed runs had left only their tests' names. It also found jobs without a record of their cost, and peers that spun under libfaketime.

**Fix.** The summary gives each failed test's place and error, or a Rust test's panic. `conftest.py` sets the variable that ends the spinning, which had taken 2,400 s of CPU in a run. The record is new.

**Tests.** `scheduling/test_scheduler_hides_nothing.py`.
