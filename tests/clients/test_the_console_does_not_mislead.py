"""One gesture in the console stores rows once, and its pages show nothing that is not so."""
import pytest
from selenium.webdriver import ActionChains, Keys

from browser import signed_in
from cluster import eventually


@pytest.fixture
def console(cluster):
    with signed_in(cluster, "#tables > *") as console:
        yield console


def double_click(console):
    ActionChains(console.driver).double_click(console.find("#run")).perform()


def slow_double_click(console):
    """The rows are stored before the second click."""
    console.find("#run").click()
    console.outcome()
    console.script("run.dispatchEvent(new MouseEvent('click', {detail: 2}))")


def held_keys(console):
    [editor] = console.in_editor(".cm-content")
    editor.send_keys(Keys.CONTROL, Keys.ENTER)
    console.outcome()
    repeat = "new KeyboardEvent('keydown', {key: 'Enter', ctrlKey: true, repeat: true, bubbles: true, composed: true, cancelable: true})"
    console.script(f"arguments[0].dispatchEvent({repeat})", editor)


def impatience(console):
    """The user clicks again while the reply is on its way."""
    console.script("""const send = fetch, arrives = new Promise((resolve) => (window.arrive = resolve));
        window.fetch = (path, options) => send(path, options).then((reply) => {
            if (!options.body?.includes("INSERT")) return reply;
            window.isStored = true;
            return arrives.then(() => reply);
        })""")
    console.find("#run").click()
    eventually(lambda: console.script("return window.isStored"), "the row to be stored")
    console.script("run.click(); arrive()")


@pytest.mark.parametrize("gesture", [double_click, slow_double_click, held_keys, impatience])
def test_one_gesture_stores_rows_once(cluster, console, gesture):
    table = gesture.__name__
    cluster.ask(f"CREATE TABLE {table} (a INT, b INT)")
    console.type(f"INSERT INTO {table} VALUES (1, 2)")
    gesture(console)
    console.outcome()
    assert console.facts()["Stored"] == "1 row"
    assert console.run(f"INSERT INTO {table} VALUES (3, 4)") == []
    assert cluster.rows(f"SELECT a, count(*) FROM {table} GROUP BY 1 ORDER BY 1") == [[1, 1], [3, 1]]


def test_the_map_of_a_frozen_peer_is_taken_down(cluster, console):
    console.click("Cluster")
    eventually(lambda: console.facts().get("Peers up") == "14 of 14", "the map")
    with cluster.while_frozen(0):
        assert "out of date" in console.await_shown("#map-error")[0]
        assert console.facts() == {} and console.texts(".chip, .tile") == []
    eventually(lambda: "Peers up" in console.facts() and not console.texts("#map-error"), "the map to return")


def test_a_chart_draws_no_line_through_times_without_rows(cluster, console):
    cluster.ask("CREATE TABLE outage (ts TIMESTAMP, site VARCHAR, bytes INT)")
    hours = {"oslo": [0, 1, 2, 6, 7, 9], "lima": [0, 2]}
    cluster.deliver("outage", "ts,site,bytes\n" + "".join(f"2027-01-04 {hour:02}:30,{site},5\n" for site in hours for hour in hours[site]))
    console.run("SELECT date_trunc('hour', ts), site, sum(bytes) FROM outage GROUP BY 1, 2")
    assert dict(console.chart()[2]) == {"oslo": [5, 5, 5, None, 5, 5, None, 5], "lima": [5, None, 5]}
    console.photograph("outage")


def test_months_of_unequal_length_leave_no_gap(cluster, console):
    cluster.ask("CREATE TABLE months (ts TIMESTAMP, site VARCHAR, bytes INT)")
    cluster.deliver("months", "ts,bytes\n" + "".join(f"2026-{month:02}-15,{month}\n" for month in (1, 2, 3, 4, 6)))
    console.run("SELECT date_trunc('month', ts), sum(bytes) FROM months GROUP BY 1")
    assert console.chart()[2][0][1] == [1, 2, 3, 4, None, 6]


def is_joined(console):
    return console.driver.execute_async_script("""import("./console/vendor/libraries.min.js").then(({ Chart }) =>
        arguments[0](Chart.getChart(document.querySelector("canvas")).data.datasets[0].showLine !== false))""")


def test_buckets_that_are_never_neighbours_are_not_joined(cluster, console):
    cluster.ask("CREATE TABLE sparse (ts TIMESTAMP, bytes INT)")
    cluster.deliver("sparse", "ts,bytes\n" + "".join(f"2027-01-04 {hour:02}:00,5\n" for hour in (0, 2, 4)))
    apart, joined = [5, None, 5, None, 5], [5, 5, 5]
    for bucket, heights in [("date_trunc('hour', ts)", apart), ("time_bucket(INTERVAL '5 minutes', ts)", apart),
                            ("date_bin('2 hours', ts, TIMESTAMP '2027-01-01')", joined)]:
        console.run(f"SELECT {bucket}, sum(bytes) FROM sparse GROUP BY 1")
        assert console.chart()[2][0][1] == heights and is_joined(console), bucket
    console.run("SELECT ts, sum(bytes) FROM sparse GROUP BY 1")
    assert console.chart()[2][0][1] == joined and not is_joined(console)


def test_buckets_in_a_filter_say_nothing_of_the_answers(cluster, console):
    cluster.ask("CREATE TABLE gappy (ts TIMESTAMP, bytes INT)")
    cluster.deliver("gappy", "ts,bytes\n" + "".join(f"2027-01-04 {hour:02}:00,5\n" for hour in (5, 7, 9)))
    cluster.ask("CREATE VIEW hourly AS SELECT date_trunc('hour', ts) AS hour, sum(bytes) AS total FROM gappy GROUP BY 1")
    console.run("SELECT hour, total FROM hourly WHERE hour >= date_trunc('day', TIMESTAMP '2027-01-04 12:00')")
    assert not is_joined(console)


def test_a_local_time_has_no_z_and_an_axis_of_instants_names_its_zone(console):
    hours = "FROM generate_series(TIMESTAMPTZ '2027-01-03 15:00Z', '2027-01-03 16:00Z', INTERVAL '1 hour') AS t ORDER BY 1"
    title = """import("./console/vendor/libraries.min.js").then(({ Chart }) =>
        arguments[0](Chart.getChart(document.querySelector("canvas")).options.scales.x.title.text))"""
    assert console.run(f"SELECT local_time('Asia/Tokyo', t), 5 {hours}")[0] == ["2027-01-04T00:00:00", "5"]
    assert console.run(f"SELECT t, 5 {hours}")[0] == ["2027-01-03T15:00:00Z", "5"]
    assert console.driver.execute_async_script(title) == "UTC"
