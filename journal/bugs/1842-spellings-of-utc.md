# 1842. Sequelize could not connect

**Fixed.** It begins with `SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE`, which was a syntax error. `'UTC+0'` was refused too.

**Cause.** The setting took five spellings of UTC.

**Fix.** It takes PostgreSQL's names, numbers, intervals and POSIX rules (`expr::TimeZone`).

**Tests.** `tests/times/test_setting_the_time_zone.py`.
