# 1828. COPY's empty strings became NULL, and its files of one column kept their escapes

**Fixed.** Without `--quoting`, an empty text was stored as NULL with no note, even in a file that wrote its NULLs as `\N`. A `.tsv` of one column was read as RFC 4180, so `\N` was stored as text.

**Cause.** Each field was judged alone, and a header of one name shows no separator.

**Fix.** In a file that has `\N`, an empty text is refused until the quoting is given. If only a later append has it, the load stops. In any other file between tabs or bars, it gets a note. `load` takes a file named `.tsv` for one between tabs, however few its columns.

**What stays, by the interface.** `COPY`'s file with an empty string and no NULL has the bytes of pandas' file with a NULL. It was read as the latter, until [3024](3024-files-stored-with-other-values.md) had it refused.
Likewise one column of `COPY` that is sent over HTTP, or under another name, has the bytes of RFC 4180, in which a backslash is text. Give `--quoting backslash`.

**Tests.** `tests/files/test_one_quoting_for_a_load.py`.
