# 12. `shardcount sql` ran a statement inside a nested comment

**Fixed.**

**How it showed.** `/* a /* b */ DROP TABLE t; */` dropped the table. A comment that was never closed hid the rest of a script, and
`$$a;b$$` was cut in two.

**Cause.** The client had a cutter of its own, with fewer rules than a peer's.

**Fix.** The PostgreSQL port's cutter is now the crate `script`, and the only one. It had two flaws itself: `/* /* */` passed for a closed
comment, and a carriage return did not end a `--` comment. What is left open now goes to the peer, which refuses it.

**Cost.** None.

**Tests.** The two tests of comments in `test_sql_command.py`, and those of `crates/script`.

**Attacked.** 30,000 random statements had `;SELECT 777;` among quotes, string prefixes, dollar tags, comments, operators and odd blanks. A peer took 4,072 of them as one statement
over HTTP. All of those then went through the cutter, on the PostgreSQL port, and none was cut.
