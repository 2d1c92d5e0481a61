"""Seven voters are cut off, and three of them are started a second time beside the other six. So seven must not answer."""
import contextlib
import json
import shutil
import subprocess

import psycopg
import pytest

from analyst import log_in
from cluster import TRANSIENT, Refused, eventually, program, refused
from installation import FIRST_GROUP, install, own_network, within  # noqa: F401
from test_after_recover import start_twin, start_with_a_table


# Of 14 peers only one does not vote, and it runs twice too.
@pytest.mark.parametrize("peers, disks", [(18, "empty"), (18, "copied"), (14, "copied")])
def test_the_seven_miss_no_commit(start_cluster, tmp_path, peers, disks):
    cluster, voters, others = start_with_a_table(start_cluster, peers)
    cut_off, doubled = voters[-7:] + others[-2:], voters[-3:] + (others if peers == 14 else [])
    cluster.freeze(*cut_off)
    with contextlib.ExitStack() as twins:
        for peer in doubled:
            if disks == "copied":
                shutil.copytree(cluster.peers[peer]["dir"], tmp_path / f"p{peer}")
            twins.enter_context(start_twin(cluster, peer, tmp_path))
        committed = within(25, lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)"))
        rest = cluster.healthy()
        cluster.freeze(*rest)
    cluster.thaw(*cut_off)
    for _ in range(3 if committed else 0):
        try:
            cluster.ask("SELECT count(*) FROM u", peer=cut_off[0])
        except Refused as error:
            assert error.code in TRANSIENT, error

    cluster.thaw(*rest)
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS v (a INT, b INT)"), "a commit")


@pytest.mark.parametrize("doubled", [3, 4])
def test_nor_if_the_second_processes_have_the_same_addresses_and_the_arbiters_reach_both_sides(own_network, install, tmp_path, doubled):
    """Nine commit, and seven or eight are left behind. The roster stays as it is, so the arbiters confirm both sides."""
    cluster = install(24, flags=["--grace-seconds", 900])
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    leader = int(eventually(lambda: cluster.status()["catalog"]["leader"], "a leader")[1:])
    voters = sorted(cluster.voters(), key=lambda voter: voter != leader)
    ahead, behind = voters[:9 - doubled], voters[9 - doubled:]
    twins = {peer: len(cluster.peers) + peer for peer in behind[:doubled]}
    address = lambda peer: json.loads(cluster.file(peer).read_text())["peer"]["listen"]
    to = lambda peer: "ip daddr {} tcp dport {}".format(*address(peer).split(":"))
    elsewhere = lambda peer: f"{cluster.subnet}.{100 + peer}"
    sent_by = lambda peers: "meta skgid {%s}" % ",".join(str(FIRST_GROUP + peer) for peer in peers)

    # For the nine, the addresses of the doubled voters lead to their second processes, and those reach nobody else.
    nine = [*ahead, *twins.values()]
    detours = [f"{sent_by(nine)} {to(peer)} dnat ip to {elsewhere(peer)}:8002" for peer in twins]
    drops = [f"{sent_by(nine)} {to(peer)} drop" for peer in behind] + [f"{sent_by(behind)} {to(peer)} drop" for peer in ahead]
    drops += [f"{sent_by(twins.values())} {to(peer)} drop" for peer in range(24) if peer not in voters]
    rules = f"""table inet sides {{
        chain detours {{ type nat hook output priority -100; {";".join(detours)}; }}
        chain drops {{ type filter hook output priority 0; {";".join(drops)}; }}
    }}"""
    with contextlib.ExitStack() as stack:
        with cluster.while_frozen(*twins):
            for peer in twins:
                shutil.copytree(cluster.peers[peer]["dir"], tmp_path / f"p{peer}")
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        for peer, twin in twins.items():
            file = json.loads(cluster.file(peer).read_text())
            file |= {"http": f"{elsewhere(peer)}:8000", "postgres": f"{elsewhere(peer)}:8001", "dir": str(tmp_path / f"p{peer}")}
            file["peer"] |= {"listen": f"{elsewhere(peer)}:8002", "advertise": address(peer)}
            (tmp_path / f"p{peer}.json").write_text(json.dumps(file))
            stack.enter_context(program(cluster.binary, "peer", "--config", tmp_path / f"p{peer}.json", group=FIRST_GROUP + twin))
        eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)", peer=ahead[0]), "a commit")
        for peer in behind[-2:]:
            try:
                cluster.ask("SELECT count(*) FROM u", peer=peer)
            except Refused as error:
                assert error.code in TRANSIENT, error


@pytest.mark.parametrize("out", [5, 6])
def test_seven_voters_name_unreadable_ranges_and_answer_nothing(start_cluster, out):
    cluster, voters, _ = start_with_a_table(start_cluster, 14)
    cluster.ask("CREATE TABLE empty (a INT, b INT)")
    snapshot = cluster.deliver("t", "a,b\n1,2\n")["snapshot"]
    cluster.kill(*voters[-out:])

    def verdict(sql, **options):
        error = refused(cluster.ask, sql, **options)
        return error.code not in TRANSIENT and error.code

    for sql, at in [("SELECT sum(a) FROM t", None), ("SELECT sum(a) FROM t", snapshot), ("EXPLAIN ANALYZE SELECT sum(a) FROM t", None)]:
        assert eventually(lambda: verdict(sql, snapshot=at), "the range") == "range_unavailable"
    with log_in(cluster, peer=voters[0]) as link, pytest.raises(psycopg.errors.IoError):
        link.execute("SELECT sum(a) FROM t WHERE b > %s", [0], prepare=True)
    eventually(lambda: (it := cluster.status())["stripes"]["unreadable"] == 1 and it["catalog"]["reachable"], "status to show the loss")

    for sql in ("SELECT count(*) FROM empty", "SELECT count(*) FROM unknown", "DROP TABLE IF EXISTS unknown"):
        assert refused(cluster.ask, sql).code == "no_quorum"
