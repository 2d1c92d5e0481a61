"""A recovery that comes before the first cells are formed (bug 311)."""
from cluster import eventually
from installation import Installation, Tally


class Unfinished(Installation):
    """Its last two peers are late, so the first cells wait for them."""

    def start(self):
        self.lay_out()
        self.restart(*range(len(self.peers) - 2), wait=False)
        return self


def test_a_cluster_that_is_recovered_before_it_has_cells_comes_up(binary, tmp_path_factory):
    with Unfinished(binary, tmp_path_factory.mktemp("plan"), 30) as cluster:
        logs = lambda: "".join(log.read_text() for log in (cluster.directory / "logs").iterdir())
        eventually(lambda: "leading the catalog" in logs(), "a leader")
        started = cluster.healthy()
        cluster.kill(*started)
        founding = next(line for line in logs().splitlines() if "founding the cluster" in line)
        voters = [peer for peer in started if f'"{cluster.machines[peer]}:' in founding]
        emptied = voters[1:6]
        cluster.restart(*emptied, empty=True, wait=False)
        cluster.restart(*(peer for peer in started if peer not in emptied), wait=False)
        eventually(lambda: all(map(cluster.listens, started)), "all to listen")
        eventually(lambda: cluster.request("/v1/catalog/recover", "{}", peer=voters[7]), "a recovery")
        cluster.restart(28, 29, wait=False)
        tally = Tally(cluster)
        tally.add()
        tally.check()
        assert len(cluster.voters()) >= 9
