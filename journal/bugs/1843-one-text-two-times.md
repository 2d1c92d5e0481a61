# 1843. One text was two times

**Fixed.** Once literals lost their digits below the microsecond, `text_column::TIMESTAMP = '2027-01-04 23:59:59.9999999'` was false for a row with that very text. The cast rounded it into the next day.

**Cause.** Only constants were cut, since rollups have stored what the cast gives, and peers of version 3 go on rounding.

**Fix.** One rule: text that becomes a timestamp is cut. The root writes that into the expression (`Expr::converted`), as a `regexp_replace` that every version has. So the cast itself, and what stored rollups compute, stay as they were. The marks that told written text from computed text are gone.
Cutting in the cast was weighed: peers of two versions would compute different sheets for one rollup. A new function would need the gate, and so two rules during an upgrade.

**Cost.** A search in each text that is cast. An older rollup's key or measure that casts text to a timestamp no longer matches a query, which then reads the rows.

**Tests.** `tests/times/test_digits_of_computed_text.py`.
