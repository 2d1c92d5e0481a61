"""Every function, operator and cast, as a template with a domain for each argument.

The functions are those of docs/functions.md, which a Rust test holds equal to what the planner accepts.
"""
import re
from pathlib import Path
from typing import NamedTuple

from .values import ADDRESSES, DECIMALS, INTEGERS, NUMBERS, OF_TYPE, PLAIN, UNITS


class Form(NamedTuple):
    name: str
    template: str
    #: For each argument the domains to draw from. `ALIKE` ones are all drawn from one family.
    parameters: list
    #: How PostgreSQL says it, if otherwise.
    oracle: str = None


ALIKE = "alike"
FAMILIES = [NUMBERS, NUMBERS, ["text"], ["boolean"], ["date", "timestamp"], ["time"], ["interval"], ADDRESSES]

#: No oracle can say what these give. tests/sql/expressions.slt tests them.
UNREPEATABLE = {"now()", "current_date()", "random()"}

#: Arguments that must mean something, or be small, by their place.
SPECIAL = {"date_part": {0: "unit"}, "date_trunc": {0: "unit", 2: "zone"}, "to_char": {1: "format"}, "in_subnet": {0: "address", 1: "subnet"},
           **{f"to_char({ty}, VARCHAR)": {1: "digits"} for ty in ["DECIMAL", "NUMERIC", "DOUBLE"]},
           "~": {1: "pattern"}, "~*": {1: "pattern"}, "regexp_like": {1: "pattern", 2: "flags"}, "regexp_count": {1: "pattern"},
           "regexp_substr": {1: "pattern"}, "regexp_replace": {1: "pattern", 2: "replacement", 3: "flags"},
           "substring(VARCHAR, VARCHAR)": {1: "pattern"}, "repeat": {1: "few"}, "lpad": {1: "few"}, "rpad": {1: "few"},
           "round": {1: "few"}, "trunc": {1: "few"}, "width_bucket": {3: "few"}, "make_date": {1: "few", 2: "few"},
           "timezone(VARCHAR, TIMESTAMP)": {0: "zone"}, "local_time(VARCHAR, TIMESTAMP)": {0: "zone"},
           "timezone": {0: "offset"}, "local_time": {0: "offset"}, "time_bucket": {0: "width"},
           "time_bucket(INTERVAL, TIMESTAMP, VARCHAR)": {0: "width", 2: "zone"},
           "to_date": {0: "written", 1: "layout"}, "to_timestamp(VARCHAR, VARCHAR)": {0: "written", 1: "layout"},
           "<<(VARCHAR, INET)": {0: "subnet"}, "<<=(VARCHAR, INET)": {0: "subnet"}, "set_masklen": {1: "few"},
           "overlay": {2: "few", 3: "few"}, "make_time": {0: "few", 1: "few"}, "make_timestamp": dict.fromkeys(range(6), "few")}

#: Calls that are not written `name(arguments)` in both systems: ours, and PostgreSQL's if that differs.
SPELLED = {
    "numeric": ["({0})::NUMERIC"],
    "overlay(VARCHAR, VARCHAR, INTEGER)": ["overlay({0} PLACING {1} FROM {2})"],
    "overlay(VARCHAR, VARCHAR, INTEGER, INTEGER)": ["overlay({0} PLACING {1} FROM {2} FOR {3})"],
    "substring": ["substring({0} FROM {1})"],
    "varchar": ["({0})::VARCHAR(2)"],
    "log2": ["log2({0})", "(ln({0}) / ln(2::FLOAT8))"],
    "log(DOUBLE, DOUBLE)": ["log({0}, {1})", "(CASE WHEN {0} IS NOT NULL AND {1} IS NOT NULL THEN ln({1}) / ln({0}) END)"],
    "round(DOUBLE, INTEGER)": ["round({0}, {1})", "round(({0})::NUMERIC, {1})::FLOAT8"],
    "trunc(DOUBLE, INTEGER)": ["trunc({0}, {1})", "trunc(({0})::NUMERIC, {1})::FLOAT8"],
    "date_bin(INTERVAL, TIMESTAMP)": ["date_bin({0}, {1})", "date_bin({0}, {1}, '1970-01-01')"],
    "<<(VARCHAR, INET)": ["(({0})::INET << {1})"],
    "<<=(VARCHAR, INET)": ["({0} <<= {1})", "(({0})::INET <<= {1})"],
    "float4": ["({0})::REAL", "({0})::REAL::FLOAT8"],
    "nvl": ["nvl({0}, {1}, {2})", "coalesce({0}, {1}, {2})"],
    "local_time": ["local_time({0}, {1})", "timezone({0}, ({1})::TIMESTAMPTZ)"],
    # test_field.py compares buckets of months, and the hour that clocks repeat, with DuckDB's.
    "time_bucket(INTERVAL, TIMESTAMP)": ["time_bucket({0}, {1})", "date_bin({0}, {1}, '2000-01-03')"],
    "time_bucket(INTERVAL, TIMESTAMP, TIMESTAMP)": ["time_bucket({0}, {1}, {2})", "date_bin({0}, {1}, {2})"],
    "time_bucket(INTERVAL, TIMESTAMP, INTERVAL)": ["time_bucket({0}, {1}, {2})", "(date_bin({0}, date_trunc('us', {1}) - {2}, '2000-01-03') + {2})"],
    "time_bucket": ["time_bucket({0}, {1}, {2})", "timezone({2}, date_bin({0}, timezone({2}, ({1})::TIMESTAMPTZ), '2000-01-03'))"],
    # PostgreSQL's own overflows when it negates the least INT.
    "right": ["right({0}, {1})", "right({0}, CASE {1} WHEN -2147483648 THEN -2147483647 ELSE {1} END)"],
    "in_subnet": ["in_subnet({0}, {1})", "(({0})::INET <<= ({1})::INET)"],
}


def signatures():
    """`extract` has a syntax of its own, and is among the operators."""
    page = (Path(__file__).parents[2] / "docs/functions.md").read_text()
    listed = (entry.strip() for block in page.split("```")[1::2] for entry in re.split("[;\n]", block))
    return [entry for entry in listed if entry and entry not in UNREPEATABLE and not entry.startswith("extract(")]


def function(signature):
    name, types = signature[:-1].split("(")
    types = types.replace("ALIKE...", "ALIKE, ALIKE" + ", ALIKE" * (name != "nullif")).replace("ANY...", "ANY, ANY, ANY")
    special = SPECIAL.get(signature) or SPECIAL.get(name, {})
    known = OF_TYPE | {"ALIKE": ALIKE, "ANY": PLAIN}
    parameters = [[special[place]] if place in special else known[ty] for place, ty in enumerate(filter(None, types.split(", ")))]
    holes = [f"{{{place}}}" for place in range(len(parameters))]
    usual = f"{name}({', '.join(holes)})" if name[0].isalpha() else f"({holes[0]} {name} {holes[1]})"
    template, *oracle = SPELLED.get(signature) or SPELLED.get(name, [usual])
    return Form(signature, template, parameters, *oracle)


def operators():
    text, truth, exact = ["text"], ["boolean"], INTEGERS + DECIMALS
    forms = {f"({{0}} {op} {{1}})": [NUMBERS] * 2 for op in "+-*/^"}
    forms |= {"({0} % {1})": [exact] * 2, "mod({0}, {1})": [exact] * 2, "(-{0})": [NUMBERS + ["interval"] * 2]}
    forms |= {f"({{0}} {op} {{1}})": [INTEGERS] * 2 for op in "&|#"}
    forms |= {f"({{0}} {op} {{1}})": [INTEGERS, ["few"]] for op in ["<<", ">>"]}
    forms |= {f"({{0}} {op} {{1}})": [ALIKE] * 2 for op in ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]}
    forms |= {f"({{0}} {op})": [ALIKE] * 3 for op in ["BETWEEN {1} AND {2}", "NOT BETWEEN {1} AND {2}", "IN ({1}, {2})",
                                                      "NOT IN ({1}, {2})", "IN ({1}" + ", {2}" * 20 + ")"]}
    forms |= {f"({{0}} {op} {{1}})": [truth] * 2 for op in ["AND", "OR"]}
    forms |= {f"({{0}} IS {op})": [truth] for op in ["TRUE", "NOT TRUE", "FALSE", "NOT FALSE", "UNKNOWN", "NOT UNKNOWN"]}
    forms |= {f"({{0}} {op} {{1}})": [text, ["like"]] for op in ["LIKE", "NOT LIKE", "ILIKE", "NOT ILIKE", "~~", "!~~*"]}
    forms |= {f"({{0}} {op} {{1}})": [text, ["pattern"]] for op in ["!~", "!~*"]}
    forms |= {f"trim({side} {{1}} FROM {{0}})": [text] * 2 for side in ["BOTH", "LEADING", "TRAILING"]}
    forms |= {f"extract({unit} FROM {{0}})": [["timestamp", "interval", "date", "time"]] for unit in UNITS[:-2]}
    forms |= {"(NOT {0})": [truth], "({0} IS NULL)": [PLAIN], "({0} IS NOT NULL)": [PLAIN],
              "({0} || {1})": [text, PLAIN], "({1} || {0})": [text, PLAIN], "position({0} IN {1})": [text] * 2,
              "substring({0} FROM {1} FOR {2})": [text, ["few"], ["few"]], "substring({0} FOR {1})": [text, ["few"]],
              "(CASE WHEN {0} THEN {1} ELSE {2} END)": [truth, ALIKE, ALIKE],
              "(CASE {0} WHEN {1} THEN 'a' WHEN {2} THEN 'b' END)": [ALIKE] * 3,
              "round(({0})::NUMERIC, 2)": [NUMBERS], "({0} AT TIME ZONE 'UTC')": [["timestamp"]]}
    forms |= {f"({{0}} {op} {{1}})": [ADDRESSES] * 2 for op in [">>", ">>="]}
    # Which way AT TIME ZONE converts depends on whether PostgreSQL's type has a zone.
    times = ["{0}", "({0})::TIMESTAMPTZ", "({0} AT TIME ZONE 'UTC')", "(({0})::TIMESTAMPTZ + INTERVAL '1 day')", "date_trunc('day', {0})",
             "coalesce({0}, ({0})::TIMESTAMPTZ)", "nullif({0}, to_timestamp(0))",
             "(({0})::TIMESTAMPTZ)::TIMESTAMP", "(CASE WHEN true THEN {0} ELSE to_timestamp(0) END)"]
    forms |= {f"({time} AT TIME ZONE {{1}})": [["timestamp", "timestamp", "date"], ["zone"]] for time in times}
    # Spellings that the parser or DataFusion would misread.
    forms |= {"(- {0} ^ 2)": [["few", "money"]], "(~{0})": [INTEGERS], "({0} ISNULL)": [PLAIN], "({0} NOTNULL)": [PLAIN],
              "trim(TRAILING {0}, {1})": [text] * 2, "greatest({0}, 1e4)": [NUMBERS], "(div({0}, 2) / 2)": [["few"]],
              "trim(LEADING FROM {0})": [text], "substr({0}, '2')": [text], "extract('doy' FROM {0})": [["date"]],
              "({0} <> ALL (ARRAY[{1}, {2}]))": [["few"]] * 3, "({0} = ANY (ARRAY[{1}, {2}]))": [["few"]] * 3,
              "({0} + -INTERVAL '1 day 2 hours')": [["timestamp"]], "({0} - INTERVAL '90' MINUTE)": [["timestamp"]],
              "({0} + '1 day')": [["timestamp", "interval"]], "({0} * '2')": [NUMBERS], "({0} || U&'\\00e9')": [text]}
    return [Form(template, template, parameters) for template, parameters in forms.items()]


def casts():
    numbers = ["SMALLINT", "INT", "BIGINT", "DECIMAL(5, 2)", "DECIMAL(18)", "DECIMAL(38, 9)", "FLOAT8"]
    sources = dict.fromkeys(numbers, NUMBERS) | {
        "VARCHAR": PLAIN, "VARCHAR(3)": PLAIN, "BOOLEAN": ["int", "few"], "DATE": ["timestamp"], "TIMESTAMP": ["date"],
        "TIME": ["timestamp"], "INTERVAL": ["interval"], "INTEGER": ["boolean"], "INET": ADDRESSES, "CIDR": ADDRESSES}
    for to, domains in sources.items():
        yield Form(f"cast to {to}", f"CAST({{0}} AS {to})", [domains])
        # As docs/sql.md says, a timestamp loses the digits that PostgreSQL would round.
        oracle = r"regexp_replace({0}, '(\.\d{{6}})\d+', '\1')::TIMESTAMP" if to == "TIMESTAMP" else None
        yield Form(f"cast of a string to {to}", f"({{0}})::{to}", [["written_address" if domains == ADDRESSES else "spelling"]], oracle)


FORMS = [*map(function, signatures()), *operators(), *casts()]
