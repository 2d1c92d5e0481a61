"""What the tests of the operator's tools share."""
import json
import shutil
import subprocess

from cluster import Refused, eventually
from recovery.lost_end import PATIENT, LostEnd, await_search, given_up  # noqa: E402, F401


def run(cluster, sql, **keys):
    """The reply to a statement, which is sent again after a transient error."""
    return eventually(lambda: cluster.ask_with({"sql": sql} | keys), sql)


def outcome(cluster, sql, **keys):
    """The rows of the answer, or the code of the error."""
    try:
        return run(cluster, sql, **keys)["rows"]
    except Refused as error:
        return error.code


def status(cluster):
    return eventually(cluster.status, "the status")


def await_calm(cluster):
    def is_calm():
        now = cluster.status()
        return now["catalog"]["complete"] and not now["stripes"]["degraded"] and not now["stripes"]["moving"]

    eventually(is_calm, "a whole cluster", every=0.3)


def replace(cluster, table, body):
    """Replaces a look-up table, as docs/lookups.md says. Returns the snapshot."""
    draft = eventually(lambda: cluster.request(f"/v1/tables/{table}/draft", ""), "a draft")
    cluster.deliver(draft["table"], body)
    return eventually(lambda: cluster.request(f"/v1/tables/{table}/replace", json.dumps({"draft": draft["id"]})), "the replacement")["snapshot"]


def copy_out(cluster, folder, peers):
    folder.mkdir()
    for peer in peers:
        subprocess.run(["cp", "-a", cluster.peers[peer]["dir"], folder / f"p{peer}"], check=True)


def put_back(cluster, folder, peers):
    for peer in peers:
        shutil.rmtree(cluster.peers[peer]["dir"])
        subprocess.run(["cp", "-a", folder / f"p{peer}", cluster.peers[peer]["dir"]], check=True)
