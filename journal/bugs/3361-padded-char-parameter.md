# 3361. A parameter of type `char` keeps its padding

**Fixed.** An independent tester of the clients found it, at 33ec00b9. With JDBC's `setObject(1, "a ", Types.CHAR)`, `s = ?` counted half of PostgreSQL's rows.

**Cause.** The type was taken for `varchar`. PostgreSQL ignores the spaces at its end, and in a comparison those of the `varchar` beside it too.

**Fix.** Such a parameter that ends in a space is refused, as a cast to `CHAR(n)` is. Trimming it would still miss stored strings that end in one.

**Cost.** A program that sends them must trim them, or send `varchar`. An unpadded one, and the elements of an array, are still compared as `varchar`.

**Test.** `test_a_padded_parameter_of_type_char_is_refused` in `clients/test_types_of_parameters.py`.
