"""Chains of operators without parentheses, whose meaning rests on the order of precedence alone.

A chain is drawn as a tree of fitting types and written flat. It may then mean another tree, or none: PostgreSQL decides.
"""
import random
import re
from collections import Counter

import psycopg

from cluster import Refused

from .rounds import TYPES, Failure, agrees

COMPARISONS = ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM", "= ANY (SELECT", "IN (", "NOT IN ("]
#: For each type its values, and the operators that give it. N is a number, T a text and B a boolean.
VALUES = {"N": [f"{n}::INT" for n in (1, 2, 3, 5)], "T": ["'a'", "'b'", "'ab'", "'true'", "'1'", "'%'"],
          "B": ["true", "false", "NULL::BOOLEAN", "EXISTS (SELECT 1)"]}
OPERATORS = {
    "N": [*(f"{{N}} {op} {{N}}" for op in "+ - * / % ^ & | #".split()), "{N} << 1::INT", "{N} >> 1::INT",
          "- {N}", "+ {N}", "~ {N}", "{N} OPERATOR(pg_catalog.*) {N}", "{B} ::INT"],
    "T": ["{T} || {T}", "{T} || {N}", "{N} || {T}", "{B} || {T}", "{T} || {B}", "{N} ::TEXT"],
    "B": [*(f"{{{ty}}} {op} {{{ty}}}" + ")" * ("(" in op) for ty in "NB" for op in COMPARISONS),
          *(f"{{T}} {op} {{T}}" for op in ["~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*", "LIKE", "NOT ILIKE", "="]),
          *(f"{{{ty}}} {op} {{{ty}}} AND {{{ty}}}" for ty in "NB" for op in ["BETWEEN", "NOT BETWEEN"]),
          *(f"{{B}} {op}" for op in ["IS NULL", "ISNULL", "NOTNULL", "IS TRUE", "IS NOT FALSE", "IS UNKNOWN"]),
          *["NOT {B}", "{B} AND {B}", "{B} OR {B}"] * 3],
}


def chain(rng, ty, depth):
    if depth == 0:
        return rng.choice(VALUES[ty])
    return re.sub(r"{(.)}", lambda hole: chain(rng, hole[1], rng.choice([0, depth - 1, depth - 1])), rng.choice(OPERATORS[ty]))


def fuzz_chains(cluster, postgres, seed, count):
    """How many of the chains that PostgreSQL has a value for agreed or were refused, and what was wrong."""
    rng, outcomes, wrong = random.Random(seed), Counter(), []
    with postgres.connect() as oracle:
        while outcomes.total() + len(wrong) < count:
            sql = "SELECT " + chain(rng, rng.choice("NTB"), rng.choice([2, 2, 3]))
            try:
                result = oracle.execute(sql.encode()).pgresult
            except psycopg.Error:
                continue
            value = result.get_value(0, 0)
            truth = TYPES[result.ftype(0)], value if value is None else value.decode()
            try:
                answer = cluster.ask(sql)
                ours = answer["columns"][0]["type"], answer["rows"][0][0]
            except Refused as error:
                ours = Failure(error.code, error.message)
            if ours[0] == "unsupported" or agrees(ours, truth):
                outcomes["refused" if ours[0] == "unsupported" else "agreed"] += 1
            else:
                wrong.append(f"seed {seed}: {sql} is {tuple(ours)}, not {truth}")
    return outcomes, wrong
