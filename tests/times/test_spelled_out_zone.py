"""A zone whose rules are spelled out costs a peer no more than the same zone by its name."""
from pathlib import Path

DAYS = " OR ".join(f"(ts::date = DATE '2027-01-04' + {day} AND a = {day})" for day in range(1000))


def test_many_local_days(cluster):
    def ticks():
        return sum(sum(map(int, Path(f"/proc/{peer['pid']}/stat").read_text().rpartition(")")[2].split()[11:13])) for peer in cluster.peers)

    def cost(zone):
        before = ticks()
        assert cluster.ask_with({"sql": f"SELECT count(*) FROM t WHERE {DAYS}", "time_zone": zone})["rows"] == [[1]]
        return ticks() - before

    cluster.ask("CREATE TABLE t (ts TIMESTAMPTZ, a INT, b INT, s VARCHAR)")
    cluster.deliver("t", "ts,a,b,s\n2027-01-04 09:15:00,0,2,x\n")
    by_name = cost("Europe/Oslo")
    assert cost("CET-1CEST,M3.5.0,M10.5.0/3") < 3 * by_name + 100
