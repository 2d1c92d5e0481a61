# 1829. A partition behind a symbolic link lost its column

**Fixed.** With `latest` a link to `site=Oslo`, `load latest/a.csv` stored `site` as NULL. Run from within `latest`, it stored `Oslo`.

**Cause.** Only the path as it was written was looked at.

**Fix.** A file has the folders of its real path too. Those of the written path go first, since a partition's files may be links into a store.
A note now names each column that a folder fills, since a folder such as `run=3` need be no partition.

**Tests.** `tests/files/test_partitioned_files.py`.
