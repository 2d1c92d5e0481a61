# 1463. An expression 25 deep is `too_large`

**Fixed.** An independent tester of the promises found `0 + (0 + (...))` refused from 25 levels, and calls from 41, where the manual says 64.

**Cause.** Three limits disagreed: the parser's own of 50, at two for each level, one of 40 brackets, and the real one, which counted a pair of brackets as a level.

**Fix.** Brackets may be 64 deep, the parser's limit follows from that, and brackets add no level.

**Cost.** None.

**Tests.** `tests/answers/test_deep_brackets.py`.
