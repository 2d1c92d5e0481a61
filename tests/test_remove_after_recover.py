"""`remove` does not vouch for a running peer whose joining a recovery has given up."""
import shutil
import time
from pathlib import Path

from cluster import eventually, refused
from installation import install  # noqa: F401
from test_lost_log import copy_logs


def test_a_forgotten_newcomer_with_the_tenth_fragment_is_not_removed(install):
    cluster, newcomer = install(15, flags=["--grace-seconds", 900]), 14
    directory = lambda peer: Path(cluster.peers[peer]["dir"])
    has_fragment = lambda peer: any(directory(peer).glob("fragments/[0-9]*"))
    cluster.command("remove", f"p{newcomer}")
    cluster.kill(newcomer)
    cluster.ask("CREATE TABLE t (k VARCHAR, g BIGINT, v BIGINT)")
    cluster.deliver("t", "k,g,v\n" + "a,1,1\n" * 100)
    cluster.ask("ALTER TABLE t ADD COLUMN z INT")  # It closes the stripe.
    eventually(lambda: all(map(has_fragment, range(14))), "14 sealed fragments")
    keeper, *others = voters = eventually(lambda: len(found := cluster.voters()) == 13 and newcomer not in found and found, "13 voters")
    [old] = set(range(14)) - set(voters)  # It has no vote to leave to the newcomer, whose log would be the best.
    time.sleep(1)  # for every voter to note the last commit
    logs = copy_logs(cluster, [keeper])

    cluster.restart(newcomer, empty=True)
    eventually(lambda: cluster.status()["peers"]["total"] == 15, "the newcomer")
    cluster.command("remove", f"p{old}")
    cluster.kill(old)
    assert has_fragment(newcomer)

    # Four members lose their disks, and all peers their catalogs, but for one that is put back to its copy.
    cluster.kill(keeper, *others)
    for peer in [keeper, *others]:
        shutil.rmtree(directory(peer) if peer in others[:4] else directory(peer) / "catalog")
    (directory(keeper) / "catalog").mkdir()
    for name, content in logs.items():
        name.write_bytes(content)
    cluster.restart(keeper, *others, wait=False)
    eventually(lambda: cluster.request("/v1/catalog/recover", "{}", peer=keeper), "the recovery")
    eventually(lambda: cluster.status(peer=keeper)["catalog"]["writable"], "a catalog")
    eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS u (a INT, b INT)", peer=newcomer), "the newcomer to have called")

    remove = lambda: cluster.request(f"/v1/peers/p{newcomer}/remove", "", peer=keeper) or True
    assert "is not listed, but may hold fragments" in refused(eventually, remove, "an answer").message
