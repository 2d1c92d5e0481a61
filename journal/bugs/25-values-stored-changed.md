# 25. Parquet and Arrow values were stored changed

**Fixed.**

Over HTTP and with `load`: a time of 96 bits outside the years 1677 to 2262 wrapped, a big-endian Arrow stream was read backwards, and a Parquet page that
failed its own checksum was stored. All three were defaults of the libraries.

Both ways in now open Parquet with `body::parquet::open`, which asks for microseconds, and check a stream's byte order. The feature `crc` is on.

**Cost.** A big-endian stream is `bad_rows`. Pages with checksums are hashed.

**Tests.** The first three of `test_body_values.py`.

**Attacked.** Times of 96 bits in the year 9999, with a zone, another unit or a dictionary in Arrow's schema. All were stored exactly, but for the dictionary, which is refused as damaged.
45 more values at the edges of their types went in as Arrow and Parquet, or as CSV and NDJSON. Each was refused, or stored as [http.md](../../docs/http.md) says. A leap second is the next minute's first.
