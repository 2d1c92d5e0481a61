"""The console draws the measure, marks a mistake, shows whole numbers, and opens while the catalog has no quorum."""
import pytest
from selenium.webdriver import Keys

from browser import signed_in
from cluster import eventually


@pytest.fixture(scope="module")
def console(cluster):
    cluster.ask("CREATE TABLE flows (ts TIMESTAMP, subscriber_id INT, switch_id INT, site VARCHAR, bytes BIGINT)")
    rows = (f"2027-01-04 0{n}:00,{n},7,site{n},{n}000000000000000\n" for n in (1, 2))
    cluster.deliver("flows", "ts,subscriber_id,switch_id,site,bytes\n" + "".join(rows))
    with signed_in(cluster, "#tables summary") as console:
        yield console
        assert console.complaints() == []


@pytest.mark.parametrize(("sql", "kind", "labels"), [
    ("SELECT subscriber_id, switch_id, sum(bytes) FROM flows GROUP BY 1, 2 ORDER BY 1", "bar", ["1, 7", "2, 7"]),
    ("SELECT site, sum(bytes) AS bytes, count(*), max(ts) FROM flows GROUP BY 1 ORDER BY 1", "bar", ["site1", "site2"]),
    ("SELECT sum(bytes), site FROM flows GROUP BY 2 ORDER BY 2", "bar", ["site1", "site2"]),
    ("SELECT sum(bytes), date_trunc('hour', ts) FROM flows GROUP BY 2", "line", []),
    ("SELECT switch_id, date_trunc('hour', ts), sum(bytes) FROM flows GROUP BY 1, 2", "line", []),
    ("SELECT sum(bytes) AS total, extract(hour from ts) AS h FROM flows GROUP BY 2 ORDER BY 2", "bar", ["1", "2"]),
    ("WITH a AS (SELECT sum(bytes) s, subscriber_id + 1 n FROM flows GROUP BY n) SELECT * FROM a ORDER BY 1", "bar", ["2", "3"]),
    ("SELECT percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes), subscriber_id FROM flows GROUP BY subscriber_id ORDER BY 2", "bar", ["1", "2"]),
    ("WITH x (b, n) AS (SELECT sum(bytes), subscriber_id FROM flows GROUP BY 2) (SELECT b, n FROM x) ORDER BY 2", "bar", ["1", "2"]),
], ids=["numbers_as_keys", "a_late_time", "a_late_key", "the_time_second", "the_time_after_a_key", "a_computed_key", "a_key_of_a_cte",
        "within_group", "renamed_and_in_parentheses"])
def test_the_chart_is_of_the_sum(console, sql, kind, labels):
    console.run(sql)
    drawn, named, [(_, heights)] = console.chart()
    assert (drawn, named or [], heights) == (kind, labels, [10**15, 2 * 10**15])


@pytest.mark.parametrize("button", ["Run", "Explain"])
def test_a_mistake_in_a_selection_is_marked_where_it_is(console, button):
    console.type("SELECT 1;", Keys.ENTER, "SELECT 2; ", wrong := "SELECT site FROM flows WHERE bytes > 1 GRUOP BY 1")
    console.in_editor(".cm-content")[0].send_keys(Keys.SHIFT, *[Keys.LEFT] * len(wrong))
    console.click(button)
    assert console.outcome().endswith("at Line: 2, Column: 50")
    assert console.texts("#mistake") == [f"SELECT 2; {wrong}"] and console.texts("#mistake mark") == ["GRUOP"]
    assert console.run("SELECT 1") == [["1"]] and console.texts("#mistake") == []


def test_four_columns_are_whole_at_1280_pixels(console):
    console.driver.set_window_size(1280, 800)
    console.run("SELECT date_trunc('hour', ts), sum(bytes), approx_quantile(bytes, 0.99), approx_count_distinct(site) FROM flows GROUP BY 1")
    console.photograph("four-columns")
    assert console.script("return [document.querySelector('.scroll'), document.documentElement].every((it) => it.scrollWidth <= it.clientWidth)")
    assert console.chart()[0] == "line"


def test_without_a_quorum_the_cluster_page_names_the_voters_that_are_down(cluster, console):
    voters = [name for name in cluster.status()["catalog"]["voters"] if name != "p0"][:5]
    with cluster.while_frozen(*(int(name[1:]) for name in voters)):
        eventually(lambda: not cluster.status(peer=0)["catalog"]["writable"], "the quorum to be lost")
        console.driver.refresh()
        console.await_shown("nav a")
        console.click("Cluster")
        eventually(lambda: sorted(console.texts(".chip.down")) == sorted(voters), "the voters to be named")
