# Being one PostgreSQL to analysts' tools

**The problem.** Tried as a new user would, psycopg failed at its `BEGIN`, SQLAlchemy at `select pg_catalog.version()`, and psql's `\dt`
at its first table. We logged what each tool sends to a real PostgreSQL. psql's `\d+` sends 11 statements and SQLAlchemy's reflection 10, with
arrays, JSON, `regclass` and table functions, none of which our SQL has.

## The catalog

| option | against it |
| --- | --- |
| Recognise each tool's statements, and give canned answers | Breaks with every version of every tool, and answers no question of a user's own |
| A second, dynamically typed interpreter for catalog queries | A second engine, with its own limits on memory and time, and its own bugs |
| Add arrays, JSON and table functions to the engine | Far more work than all the rest, and it widens what must be checked below the aggregate |
| **Rewrite system tables into views over `VALUES`, and functions into expressions** | Some idioms need a rule of their own |

What made the last one work: nearly all of the exotic SQL asks about things of which we have none, such as indexes, defaults and
policies. A `SELECT` that joins an empty table has no rows, so its expressions need not be understood. That one rule (`system/empty.rs`)
leaves three special cases: Grafana's way to split the search path, its `parse_ident`, and psql's empty arrays. They would go if the engine got arrays. The
price is that a misspelt column in such a `SELECT` gives no rows, and no error.

The lists are written out as SQL text, of which a statement may have 1 MiB: about 25,000 columns.

## Parameters

A value replaces its `$n` as a token, and the statement is planned each time. Plans that keep their parameters would save planning,
but the planner needs constants to narrow the stripes and to fit rollups, and a kept plan can outlive its table. Clients that ask for
types first (asyncpg) get them from binding alone. If a column's type then differs when the statement runs, it fails, since the
client would read a `DOUBLE`'s bytes as a `BIGINT`.

## Reading messages

The `pgwire` crate still writes our replies. Its decoders take fields from the whole buffer and not from the message, and panic where a message is
too short. So `wire.rs` reads them.

## SCRAM

SCRAM finds a user's salt by name, but every user is `admin`, and the token says who it is. Making the name matter would break the
interface. So all tokens share a salt, which is harmless for random tokens, and a proof is tried against each. Using the stored
fingerprint as the key would have needed no new field, but would make a stolen peer's disk a password.

Plain text on the peer's own machine still sends the token itself: nobody can overhear it, and a script can log in with two messages.

## DDL in transactions

It cannot be rolled back. Refusing it all would fail psycopg's default mode, where everything is in a transaction. Allowing it all
lets `BEGIN; DROP TABLE traffic; ROLLBACK` lose a table. So `CREATE` is allowed, with a warning on rollback, and `DROP` and a retention are refused ([bug 13](bugs/13-deleted-despite-a-rollback.md)).

## Wrong guesses

- We refused any `ISOLATION LEVEL` after a transaction's first query. The fuzzer that compares sessions with PostgreSQL's showed that it refuses only a
  *change*, and also refuses one after a savepoint.
- A cursor's rows were safe, we thought, if an *idle* session had to give them up. But any message ended its idleness, so one `Sync` a second kept
  the peer's memory for ever. Now only bytes that the client takes buy it time.
- Closing the connection of a cancel request looked harmless. Under TLS libpq reports that as a failure, unless the peer says goodbye first.
- `SHOW shardcount.bounds` was to tell of the last query. But pandas asks the catalog whether its argument is a table before it runs it, which
  would have hidden every bound. Queries that list tables do not count.
