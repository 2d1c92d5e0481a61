# 1402. A spare that is set aside uncovers the file that it stood for

**Fixed.** Found by a reviewer, by reading.

**Cause.** `files::set_aside` renamed a spare away, so the damaged file counted again. And only an empty spare stood for no file, while an empty placeholder counted as a damaged one.

**Fix.** A spare is copied aside and emptied. Every empty file stands for none, and a file that is set aside leaves one.

**Cost.** None.

**Tests.** `a_file_that_is_set_aside_counts_as_none_though_it_was_a_spare` in `format`.
