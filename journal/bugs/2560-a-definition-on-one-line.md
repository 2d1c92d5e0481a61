# 2560. The shell printed a table's definition on one line, with `\n` in it

**Fixed.** `SHOW CREATE TABLE` in `shardcount sql` could be neither read nor run again.

**Cause.** The shell's tables escape every control character, so that a log's text cannot steer a terminal or pass for another row.

**Fix.** The shell prints the answer of `SHOW CREATE` as a script, with no heading. It goes by the statement's first two words. A column's name would not do, since any query can give a stranger's text that name.
Cells of several lines in all tables, as in psql, were not built: a syslog message could then look like a row. A terminal still gets the other control characters escaped.

**Cost.** A script that parsed that table must ask for `--format csv` or `json`.

**Tests.** `tests/clients/test_show_create_in_the_shell.py`.
