# 1046. Values differ from PostgreSQL's without a word

**Open.** Reviews of the documents and the journal found them.

**Cause.** They were documented, and left.

**Fix.** None yet.

**Cost.** None.

**What is left.** A zone given at login, offsets in literals, underflow and `-0` differ from PostgreSQL. **Meanwhile.** See docs/sql.md.

**Tests.** `tests/answers/test_admitted_wrong_answers.py`.
