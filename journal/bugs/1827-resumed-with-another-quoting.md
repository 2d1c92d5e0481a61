# 1827. A load that was resumed with another quoting read its file in two ways

**Fixed.** A load of what `COPY` wrote stored empty strings as NULL, stopped at an escape, and advised `--quoting backslash`. Resumed with that, it stored the later ones as empty strings, and reported success.

**Cause.** A load's digests were of the text alone.

**Fix.** An append's digest includes `backslash` or `none` if its rows would be other ones without it. Including every quoting was rejected, since a load must go on with the option that it has asked for.

**Cost.** With either option, `load` reads each append three times.

**Tests.** `tests/files/test_one_quoting_for_a_load.py`.
