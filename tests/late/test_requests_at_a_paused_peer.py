"""A request that waited in the socket of a paused peer must not undo what came later."""
import contextlib
import http.client
import json

from cluster import PATIENCE, eventually
from known_issues import BugShown, open_bug, shows_the_bug

VIEW = "CREATE OR REPLACE VIEW price AS SELECT {} AS cents"


@open_bug(3028, every_time=False, raises=BugShown)
def test_a_view_keeps_its_later_text(start_cluster):
    cluster = start_cluster()
    eventually(lambda: cluster.ask(VIEW.format(1)), "the view")
    (peer,) = cluster.most_dispensable(1)
    with contextlib.closing(http.client.HTTPConnection(cluster.peers[peer]["http"], timeout=PATIENCE)) as link:
        with cluster.while_frozen(peer):
            link.request("POST", "/v1/sql", json.dumps({"sql": VIEW.format(2)}), {"Authorization": f"Bearer {cluster.token}"})
            eventually(lambda: f"p{peer}" in cluster.status()["peers"]["down"], "the pause to show")
            eventually(lambda: cluster.ask(VIEW.format(3)), "the later text")
        link.getresponse().read()
    with shows_the_bug():
        assert eventually(lambda: cluster.rows("SELECT cents FROM price"), "an answer") == [[3]]
