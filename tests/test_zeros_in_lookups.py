"""A look-up table gives back -0 as a log does, and it is still equal to 0 wherever values are compared."""
import pytest


@pytest.fixture(scope="module")
def places(cluster):
    cluster.ask("CREATE LOOKUP TABLE places (id INT, east DOUBLE, north DOUBLE)")
    cluster.deliver("places", "id,east,north\n1,0.0,-0.0\n2,-0.0,0.0\n3,0.0,\n4,-1.5,NaN\n")
    cluster.ask("CREATE LOOKUP TABLE twins (x DOUBLE)")
    cluster.deliver("twins", "x\n-0.0\n0.0\n-0.0\n")
    cluster.ask("CREATE LOOKUP TABLE extremes (x DOUBLE)")
    cluster.deliver("extremes", "x\n5e-324\n1.7976931348623157e308\n-Infinity\n0.30000000000000004\n0.3\n")
    cluster.ask("CREATE TABLE visits (ts TIMESTAMP, id INT, f DOUBLE, a INT)")
    cluster.deliver("visits", "id,f\n1,0.0\n2,0.0\n2,-0.0\n")
    return cluster


KEPT = {
    "SELECT east, north FROM places WHERE id < 3 ORDER BY id": [[0.0, -0.0], [-0.0, 0.0]],
    "SELECT coalesce(north, 1) FROM places WHERE id = 1": [[-0.0]],
    "SELECT id FROM places WHERE atan2(east, -1) < 0 ORDER BY 1": [[2], [4]],
    "SELECT x::VARCHAR, count(*) FROM twins GROUP BY 1 ORDER BY 2": [["0", 1], ["-0", 2]],
    "SELECT count(*) FROM visits JOIN places USING (id) WHERE atan2(east, -1) < 0": [[2]],
    "SELECT east::VARCHAR, count(*) FROM visits JOIN places USING (id) GROUP BY 1 ORDER BY 2": [["0", 1], ["-0", 2]],
    "SELECT (SELECT east FROM places WHERE id = 2)": [[-0.0]],
    "SELECT (SELECT count(*) FROM twins WHERE x::VARCHAR = east::VARCHAR) FROM places ORDER BY id": [[1], [2], [1], [0]],
    "SELECT (SELECT count(*) FROM twins WHERE atan2(east, -1) < x) FROM places ORDER BY id": [[0], [3], [0], [3]],
    "SELECT (SELECT (SELECT east)) FROM places ORDER BY id": [[0.0], [-0.0], [0.0], [-1.5]],
    "SELECT y FROM places, LATERAL (SELECT -east AS y) AS l ORDER BY id": [[-0.0], [0.0], [-0.0], [1.5]],
}
EQUAL = {
    "SELECT x, count(*) FROM twins GROUP BY x": [[0.0, 3]],
    "SELECT x, count(*) FROM twins GROUP BY ROLLUP (x) ORDER BY 1": [[0.0, 3], [None, 3]],
    "SELECT DISTINCT x FROM twins": [[0.0]],
    "SELECT count(DISTINCT x), min(x), quantile_disc(x, 0.1), percentile_cont(0.5) WITHIN GROUP (ORDER BY x) FROM twins": [[1, 0.0, 0.0, 0.0]],
    "SELECT -sum(x) FROM twins": [[0.0]],
    "SELECT id FROM places ORDER BY east, id": [[4], [1], [2], [3]],
    "SELECT id FROM places ORDER BY east DESC, id LIMIT 2": [[1], [2]],
    "SELECT rank() OVER (ORDER BY east), count(*) OVER (PARTITION BY east) FROM places ORDER BY id": [[2, 3], [2, 3], [2, 3], [1, 1]],
    "SELECT count(*) OVER (ORDER BY east RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) FROM places ORDER BY id": [[3], [3], [3], [1]],
    "SELECT count(*) FROM places JOIN twins ON east = x": [[9]],
    "SELECT count(*) FROM visits JOIN twins ON f = x": [[9]],
    "SELECT count(*) FROM (SELECT f FROM visits GROUP BY f) AS v JOIN twins ON f = x": [[3]],
    "SELECT count(*) FROM visits WHERE f IN (SELECT east FROM places WHERE id = 2)": [[3]],
    "SELECT count(*) FROM twins WHERE x IN (SELECT east FROM places WHERE id = 2)": [[3]],
    "SELECT count(*) FROM twins WHERE x NOT IN (SELECT east FROM places WHERE id = 2)": [[0]],
    "SELECT (SELECT count(*) FROM twins WHERE x = east) FROM places ORDER BY id": [[3], [3], [3], [0]],
    "SELECT x FROM twins UNION SELECT east FROM places ORDER BY 1": [[-1.5], [0.0]],
    "SELECT x FROM twins EXCEPT SELECT east FROM places WHERE id = 1": [],
    "SELECT count(*) FROM (SELECT x FROM twins INTERSECT ALL SELECT east FROM places) AS common": [[3]],
    "SELECT id FROM places AS p WHERE EXISTS (SELECT 1 FROM places WHERE north = p.north AND id <> 1) ORDER BY 1": [[1], [2], [4]],
    "SELECT (SELECT count(*) FROM extremes WHERE x = e.x) FROM extremes AS e": [[1]] * 5,
}


@pytest.mark.parametrize("sql, expected", (KEPT | EQUAL).items(), ids=range(len(KEPT | EQUAL)))
def test_the_two_zeros(places, sql, expected):
    assert repr(places.rows(sql)) == repr(expected)
