# 263. Sound files from Polars and pandas cannot be loaded

**Fixed.**

**How it showed.** Found by a tester of the clients. Each of these failed with an error, and stored nothing wrong. They break promises 9 and 33.

| file | cause | fix |
| --- | --- | --- |
| Any Arrow file of Polars | Its first schema has no length before it, and `load` reads a file as a stream | A file is read by its index, which has the schema too |
| A batch of over 64 MiB of string views | Each slice was sent with all the batch's bytes | A slice takes only its own |
| Rows of over 16 KB, in Arrow or Parquet | Rows were added to a body 4,096 at a time | Fewer are, if they would fill more than a body |
| Parquet with a categorical that has other values in each row group. `load` panicked | A batch spanned row groups, and had too many values for its keys | Dictionaries are read as their values |

A tester of the clients then found what the first fix had left. It had looked for the end of the first schema, and still read a file as a stream.

| file | cause | fix |
| --- | --- | --- |
| An Arrow file of Polars with a Categorical or an Enum | Its dictionaries follow its batches. With two, its schema was not known for one either | A file is read by its index |
| A Feather file with a categorical of long values | A dictionary column was counted as no bytes, but a peer gives each row its string | Those strings count towards a body |

**Cost.** A categorical is sent as its values, as any other string of a Parquet file is. An Arrow dictionary is still sent whole with each body. An Arrow file that is compressed or piped is first copied whole to a temporary file.
A load of Arrow with dictionaries that an older program began may be cut elsewhere now, and is then refused by `--resume`.

**Tests.** `test_files_from_dataframes.py`.

**Attacked.** After that, 36 sound files from Polars, pandas and PyArrow loaded rightly, most also piped or gzipped. Six that were cut or joined were refused, with nothing stored.
