"""Machines are put into zones, and the cluster can then do without any one zone."""
import json
import subprocess

import pytest

from cluster import eventually, refused
from installation import Installation, Tally, install  # noqa: F401

ZONES = 7


def spread(cluster):
    status = cluster.status()
    is_whole = not status["stripes"]["degraded"] and not status["stripes"]["moving"]
    return is_whole and len(status["zones"]) == ZONES and all(zone["can_be_lost"] and zone["voters"] <= 2 for zone in status["zones"])


def test_a_cluster_that_is_given_zones_later_does_without_the_one_that_it_needed_most(install, tmp_path):
    cluster = install(28, flags=["--stripe-rows", 100])
    tally = Tally(cluster)
    tally.add()
    holders = eventually(lambda: len(found := cluster.holders()) == 14 and found, "a sealed stripe")
    voters = cluster.voters()
    order = sorted(range(28), key=lambda peer: (peer not in holders, peer not in voters))
    lines = [f"{cluster.machines[peer]} site-{0 if place < 6 else 1 + place % 6}" for place, peer in enumerate(order)]
    (tmp_path / "machines").write_text("\n".join([*lines, "192.0.2.1 elsewhere"]))
    assert "1 of the machines are not in the cluster" in cluster.command("zones", "--machines-file", tmp_path / "machines")
    eventually(lambda: spread(cluster), "votes and fragments to spread")
    assert "7, of which 7 can be lost" in cluster.command("status")

    cluster.kill(*order[:6])
    tally.check()
    tally.add()
    tally.check()
    report = cluster.command("status")
    assert "site-0 is off or cut off" in report and f"p{order[0]} does not answer (at {cluster.machines[order[0]]}:7402, in site-0)" in report


def test_zones_come_from_init_and_from_an_invitation_and_status_says_which_is_too_large(binary, tmp_path):
    cluster = Installation(binary, tmp_path, 16)
    cluster.argv[cluster.argv.index("--machines") + 1] = ",".join(f"{it}={'big' if n > 0 else 'small'}" for n, it in enumerate(cluster.machines))
    with cluster:
        cluster.add_machine(flags=["--zone", "new"])
        zones = eventually(lambda: len(found := cluster.status()["zones"]) == 3 and found, "the newcomer's zone")
        assert [(it["name"], it["peers"], it["can_be_lost"], it["too_large_in"]) for it in zones] == [
            ("big", 15, False, ["c0"]), ("new", 1, True, []), ("small", 1, True, [])]
        assert "big cannot be lost: it has too many of the peers" in cluster.command("status")
        assert "shardcount_cluster_zones_needed 1" in cluster.request("/metrics/cluster")

        reader = cluster.request("/v1/tokens", json.dumps({"name": "ann", "role": "read"}))["token"]
        for machines, token, code in [({"p0": "a b"}, ..., "bad_request"), ({"p99": "a"}, ..., "bad_request"), ({"p0": "a"}, reader, "forbidden")]:
            assert refused(cluster.request, "/v1/zones", json.dumps({"machines": machines}), token=token).code == code
        assert len(cluster.status()["zones"]) == 3


@pytest.mark.parametrize(("text", "complaint"), [("192.0.2.1 a\n192.0.2.2 a b\n", "line 2"), ("switch-1 a\n", "no IP address"), ("# none\n", "no machine")])
def test_init_refuses_a_flawed_list(binary, tmp_path, text, complaint):
    (tmp_path / "machines").write_text(text)
    done = subprocess.run([binary, "init", "--out", tmp_path / "plan", "--machines-file", tmp_path / "machines"], capture_output=True, text=True, check=False)
    assert done.returncode == 1 and complaint in done.stderr and not (tmp_path / "plan").exists()


def test_init_takes_a_file_of_nine_thousand_machines(binary, tmp_path):
    (tmp_path / "machines").write_text("".join(f"198.18.{n // 250}.{n % 250 + 1},region-{n // 750}\n" for n in range(9000)))
    subprocess.run([binary, "init", "--out", tmp_path, "--data", tmp_path / "data", "--machines-file", tmp_path / "machines"], check=True)
    last = json.loads((tmp_path / "config/p8999.json").read_text())["peer"]
    assert (last["listen"], last["zone"]) == ("198.18.35.250:7402", "region-11")


def test_the_first_five_machines_are_not_needed_for_a_quorum(start_cluster):
    cluster = start_cluster(peers=30)
    cluster.kill(*range(5))
    tally = Tally(cluster)
    tally.add()
    tally.check()
