# 1543. `load --create` takes a title with commas for the header

**Fixed.** An independent tester of the clients found it. A file of semicolons under `Traffic, January` and `Oslo, Norway` got the columns `traffic` and `january`.

**Cause.** The header is the first line that a separator fits. Each line of that file has one comma, so it is also sound RFC 4180.

**Fix.** Such a file is refused with its cause: one whose supposed header has a space after each comma, and in which another separator begins further down, with a line of names over a line with a number or a time.
To refuse any file whose later lines fit a second separator was weighed, but sound files have semicolons in their text, such as user agents. So a file of nothing but text is still read as RFC 4180.
A second tester found that it missed a title that a spreadsheet had padded, as in `Oslo, Norway;;`. Only filled fields count now.

**Cost.** `--create` reads 32 lines before it trusts a header with spaces after its commas. By a tester's reading, it also refuses a sound file with such a header whose rows happen to look like that.
A value that ends in `;` passes for a padded title, so a tester's sound `id, css` over `1, color:red;`, `2, top:0;left:0` and `3, z;1` is refused.

**Tests.** `test_a_title_with_commas_over_semicolons` and the one before it in `tests/files/test_files_misread.py`.
