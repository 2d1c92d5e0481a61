# 10. Producers whose names are not UTF-8 were taken for one

**Fixed.**

`hall-%E4` and `hall-%F6` both got 200 for sequence 1, and only the first one's rows were stored. The query string's decoder turns every byte that is
not UTF-8 into U+FFFD.

A name with that character is now `bad_request`. That also refuses a name in which the client's own decoder has made the same loss.

**Cost.** No producer can have U+FFFD in its name.

**Tests.** `test_producer_names.py`, and the last of `test_body_values.py`.

**Attacked.** 39 names went over a raw socket: bytes that are not UTF-8, raw and escaped, overlong forms, surrogates, NUL, two forms of one letter, blanks, and 200 and 201 bytes.
So did sequences around 2^53 and 2^64. Each was refused or had its own rows stored, but for spellings that a URL makes one name: `y+z` and `y%20z`, `%` and `%25`, and whatever follows a `#`.
