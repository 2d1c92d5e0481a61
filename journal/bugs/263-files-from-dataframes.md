# 263. Sound files from Polars and pandas cannot be loaded

**Fixed.**

**How it showed.** Found by a tester of the clients. Each of these failed with an error, and stored nothing wrong. They break promises 9 and 33.

| file | cause | fix |
| --- | --- | --- |
| Any Arrow file of Polars | Its first schema has no length before it, and `load` reads a file as a stream | The schema ends where it is whole and the next message begins |
| A batch of over 64 MiB of string views | Each slice was sent with all the batch's bytes | A slice takes only its own |
| Rows of over 16 KB, in Arrow or Parquet | Rows were added to a body 4,096 at a time | Fewer are, if they would fill more than a body |
| Parquet with a categorical that has other values in each row group. `load` panicked | A batch spanned row groups, and had too many values for its keys | Dictionaries are read as their values |

**Cost.** A categorical is sent as its values, as any other string of a Parquet file is. An Arrow dictionary is still sent whole with each body.

**Tests.** `test_files_from_dataframes.py`.
