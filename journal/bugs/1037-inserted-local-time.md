# 1037. `INSERT` shifts a driver's local time

**Fixed.** An independent tester of clients inserted 09:15 from JDBC in Oslo, and read back 08:15.

A parameter without a type stayed text, whose offset counts. One that stands alone in the rows of an `INSERT` now takes its column's type, and is described so (`sql::bind::stored`).
A driver that goes by that description now wants a value of that type, and no longer a string.

Test: test_inserted_local_times.py.
