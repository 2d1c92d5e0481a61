"""How an analyst's tools reach a cluster's PostgreSQL port."""
import os
import subprocess
from importlib.util import find_spec
from pathlib import Path

import psycopg

from postgres_oracle import INSTALLATION, PACKAGE

PSQL = Path(find_spec(PACKAGE).origin).parent / INSTALLATION / "bin/psql"


def url(cluster, token=None, peer=3, scheme="postgresql"):
    return f"{scheme}://admin:{token or cluster.token}@{cluster.peers[peer]['postgres']}/shardcount"


def log_in(cluster, token=None, peer=3, **options):
    return psycopg.connect(url(cluster, token, peer), **{"autocommit": True} | options)


def psql(cluster, script, *flags, program=PSQL):
    """All that psql prints for a script, notices and errors included."""
    done = subprocess.run([program, "-X", *flags, url(cluster)], input=script, text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, env=os.environ | {"LC_ALL": "C"})
    assert done.returncode == 0, done.stdout
    return done.stdout


def sqlstate(session, sql, *parameters, **options):
    """The SQLSTATE of the error that a statement must get."""
    try:
        session.execute(sql, *parameters, **options)
    except psycopg.Error as error:
        return error.sqlstate
    raise AssertionError(f"expected an error from {sql}")
