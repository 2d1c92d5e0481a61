# The types of parameters

**The problem.** A driver sends a time as text with an offset and no type, or asks for the type and sends binary. A `TIMESTAMP` drops the offset and a `TIMESTAMPTZ` keeps it, so the type decides the answer.
Ours differed from PostgreSQL's in functions, in series and in arithmetic ([3020](bugs/3020-instant-beside-date-bin.md), [3021](bugs/3021-series-of-parameters.md), [3073](bugs/3073-refused-parameters-and-an-empty-file.md)).

**What there is now.** `sql::bind::wanted` says which type each place calls for, and `sql::bind::parameters` reconciles the uses of one parameter in PostgreSQL's order.

- An operator first tries the other operand's type. A function takes a `TIMESTAMP` only beside another one, and otherwise the instant.
- A parameter that has its type counts as an operand of that type for the next one.
- If one was bound before it had its type, the statement is bound again, so that its columns are described as they will be.
- A described type is final. Nothing looks at a value to take the type off again.

**Where PostgreSQL has no answer,** as for `date_trunc('day', $1)`, which it calls ambiguous:

| option | why not |
| --- | --- |
| describe a `TIMESTAMP`, and take that back if the text has an offset | This was the fix of [1039](bugs/1039-parameters-without-a-type.md). It cannot see the offset of a binary value, so a driver that sends an instant loses it. It made one statement's answer depend on whether it had been described |
| refuse, as PostgreSQL does | It would break statements that are answered rightly today |
| **describe an instant** | Chosen. A string in quotes is read so, and no driver loses what it sent. But asyncpg reads a naive time by its machine's zone, which is why 1039 had undone this. It does the same with PostgreSQL in `date($1)` |

`$1 + INTERVAL '1 day'` makes the parameter an interval, if that is its first use. But the binder comes to `WHERE` before the select list, so a statement that then fails is bound again with that use last.
At first that use always came last, with a NULL in its place. An independent tester showed that `now() - ($1 + INTERVAL '1 day')` then took the wrong overload.
The same tester found that a function's text argument called for no type, and that `$1 BETWEEN day AND at` was counted as one use.

**Not done.** A parameter that is written once and never described is still read as a string in quotes, by what it meets. Describing it first would read the catalog twice for every such statement.
`tests/clients/test_types_of_parameters.py` holds the two ways to the same answers. `PARAMETER_PAIRS=2000` has it try all its pairs of uses.

**A wrong guess.** A series first took its type from all its arguments, the parameter's own type among them. That is circular if `WHERE` has been bound first, and the pairs showed it at once.
