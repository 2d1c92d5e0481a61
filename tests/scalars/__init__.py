"""A seeded fuzzer of scalar functions, operators and casts, with a real PostgreSQL as the oracle."""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from .rounds import Round


def fuzz(cluster, postgres, seeds):
    """How many values agreed for each form and place, how many were refused for each form, and what was wrong."""
    with postgres.connect() as connection:
        # This locale orders strings by their bytes, and yet knows the letters of Unicode.
        connection.execute("CREATE DATABASE scalars TEMPLATE template0 LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'")
    connect = lambda: postgres.connect("scalars")
    with ThreadPoolExecutor(4) as pool:
        rounds = list(pool.map(lambda seed: Round(seed, cluster, connect).run(), seeds))
    agreed, refused = (sum((getattr(round, name) for round in rounds), Counter()) for name in ("agreed", "refused"))
    return agreed, refused, [line for round in rounds for line in round.wrong]
