# 3303. `load` stored other values for periods, versions, and NULLs under a folder

**Fixed.** An independent tester of the clients found all three.

| how it showed | cause | fix |
| --- | --- | --- |
| pandas' period 2027-01 became 684 | Its type is an integer, and only the field's metadata says more | It is refused, unless the column is ignored |
| `"v": null` under `v=Oslo` became `Oslo` | A folder filled every NULL | It fills only the rows that lack the key |
| `--create` made a `DATE` of `2024.1.2` | That is a spelling of a date | With a month or a day of one digit it is guessed to be text. A `DATE` column still reads it |

**Cost.** A line of NDJSON with a `null` under such a folder is parsed twice.

**Test.** `tests/files/test_values_that_only_look_plain.py`.
