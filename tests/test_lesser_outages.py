"""Refusals and outages that lose nothing, and that no promise excludes in so many words."""
import json
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import connect
from installation import Tally, install, own_network, within  # noqa: F401
from known_issues import BugShown, open_bug, shows_the_bug


@open_bug(1120, raises=BugShown)
def test_rows_that_are_readable_are_answered_without_five_voters(start_cluster):
    cluster = start_cluster(peers=28)
    cluster.await_whole()
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.kill(*(int(voter[1:]) for voter in cluster.status()["catalog"]["voters"][:5]))
    with shows_the_bug():
        assert within(20, lambda: cluster.rows("SELECT count(*) FROM t", timeout_ms=3000) == [[0]])


@open_bug(1120, raises=ssl.SSLCertVerificationError)
def test_a_peer_that_has_moved_passes_its_clients_check_at_the_new_address(install):
    cluster = install(14)
    old, new = cluster.machines[13], f"{cluster.subnet}.200"
    cluster.kill(13)
    cluster.file(13).write_text(cluster.file(13).read_text().replace(f"{old}:", f"{new}:"))
    cluster.peers[13]["http"] = cluster.peers[13]["http"].replace(old, new)
    cluster.restart(13)
    context = ssl.create_default_context(cadata=json.loads(cluster.file(13).read_text())["peer"]["credentials"]["authority"])
    with connect(cluster.peers[13]["http"]) as plain, context.wrap_socket(plain, server_hostname=new) as link:
        assert link.getpeercert()


@open_bug(1120, every_time=False)
def test_the_first_queries_after_a_long_cut_of_single_peers_are_answered(own_network, install):
    """A peer that has heard nobody for 30 seconds takes no calls until its witnesses have answered."""
    cluster = install(24, flags=["--grace-seconds", 900])
    tally = Tally(cluster)
    tally.add()
    cluster.await_whole()
    trace = cluster.request("/v1/sql", json.dumps({"sql": "SELECT sum(n) FROM numbers", "trace": True}))["stats"]["trace"]
    members, voters = [int(reply["peer"][1:]) for reply in trace["decodings"][0]["replies"]], cluster.voters()
    hidden = [peer for peer in members if peer not in voters] + [peer for peer in members if peer in voters][:4]
    others = [peer for peer in range(24) if peer not in hidden[:5]]
    cluster.cut(*[(peer, other) for peer in hidden[:5] for other in range(24) if other != peer])
    time.sleep(40)
    cluster.cut()
    with ThreadPoolExecutor(len(others)) as pool:
        list(pool.map(lambda root: tally.check(peer=root), others))
