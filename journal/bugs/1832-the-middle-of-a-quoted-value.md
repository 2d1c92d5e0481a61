# 1832. Lines within a quoted value were stored as rows

**Fixed.** pandas wrote a value of several lines between bars. With `--bad-rows` and no `--quoting`, the load stopped at its closing quote, but had stored a line from its middle. It could then not be resumed. That happened to 2 of 40 random files.

**Cause.** An append that ended below an open quote was sent before the quote was seen to close.

**Fix.** Such appends are held back until it is known that the lines are rows: at the next quote, at the end of the input, or after 16 MiB, which no value is long enough for.

**Cost.** After a stray quote, the rows of a slow pipe wait likewise, unless `--quoting` is given.

**Tests.** `tests/files/test_tab_separated_text.py`.
