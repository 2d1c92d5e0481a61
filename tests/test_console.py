"""The console, in a real browser. With SCREENSHOTS=FOLDER the tests leave pictures there, to be looked at."""
import json
import random
import re
import urllib.parse
import urllib.request
from datetime import datetime, timedelta

import pytest
from selenium.webdriver import ActionChains, Keys

from browser import Console, chromium
from cluster import NDJSON, eventually, refused
from conftest import running
from test_differential import EXAMPLES, traffic
from test_repair import Table
from test_rollups import await_rollups

HOSTILE = ["<script>window.hacked = 1</script>", "<img src=x onerror='window.hacked = 1'>", '"><svg onload=window.hacked=1>',
           "</td></table><h1>big", "javascript:window.hacked=1", "__proto__", "${window.hacked = 1}", "&lt;b&gt;", "\u202eright to left",
           "a\u0001\nb\tc", "Z" + "\u0351" * 300, "🧨" * 40, "W" * 1500, "NULL"]


@pytest.fixture(scope="module")
def cluster(binary, tmp_path_factory):
    """A day of Larchmont's traffic, rolled up."""
    with running(binary, tmp_path_factory.mktemp("console"), flags=["--stripe-rows", 4320]) as cluster:
        schema, rng = re.sub(r"--.*", "", (EXAMPLES / "schema.sql").read_text()), random.Random(1)
        for statement in schema.split(";")[:-1]:
            cluster.ask(statement)
        names = [column["name"] for column in cluster.request("/v1/tables/traffic")["columns"]]
        rows = (traffic(rng, datetime(2027, 1, 4) + timedelta(seconds=20 * row)) for row in range(4320))
        cluster.deliver("traffic", "\n".join(json.dumps(dict(zip(names, row)), default=str) for row in rows), NDJSON)
        await_rollups(cluster)
        yield cluster


@pytest.fixture(scope="module")
def driver():
    with chromium() as started:
        yield started


@pytest.fixture
def page(driver):
    """A new tab, in which nothing may throw or break the policy."""
    driver.switch_to.new_window("tab")
    console = Console(driver)
    yield console
    complaints = console.complaints()
    driver.close()
    driver.switch_to.window(driver.window_handles[0])
    assert not complaints


def enter(page, cluster, **where):
    page.open(cluster, **where)
    page.sign_in(cluster.token)
    page.await_shown("#tables > *")
    return page


@pytest.fixture
def console(page, cluster):
    return enter(page, cluster)


def as_shown(rows):
    return [["NULL" if value is None else str(value) for value in row] for row in rows]


def test_every_peer_serves_it_under_a_strict_policy(cluster):
    for peer in cluster.peers:
        with urllib.request.urlopen(f"http://{peer['http']}/") as reply:
            policy = reply.headers["Content-Security-Policy"]
            assert b"<title>Shardcount" in reply.read()
        assert policy.startswith("default-src 'none'") and set(re.findall(r" ([^ ;]+)(?:;|$)", policy)) == {"'none'", "'self'", "'script'"}
    assert refused(cluster.request, "/v1/map", token=None).code == "unauthorized"


def test_the_browser_enforces_the_policy(console, cluster):
    assert "TrustedHTML" in console.script("try { document.body.innerHTML = '<b>' } catch (error) { return error.message }")
    loaded = console.script("return performance.getEntriesByType('resource').map((it) => it.name)")
    assert loaded and all(url.startswith(console.driver.current_url) for url in loaded)
    console.script("new Image().src = arguments[0]", f"http://{cluster.peers[1]['http']}/console/icon.svg")
    eventually(lambda: any("img-src" in complaint for complaint in console.complaints()), "a refusal")


def test_it_shows_nothing_without_a_good_token(page, cluster):
    token = lambda role: cluster.request("/v1/tokens", json.dumps({"name": role, "role": role}))["token"]
    page.open(cluster)
    for wrong in ["guess", token("append")]:
        page.script("document.getElementById('sign-in-error').textContent = ''")
        page.sign_in(wrong)
        page.await_shown("#sign-in-error")
        assert not page.texts("main, nav")
    page.photograph("sign-in")

    page.sign_in(token("read"))
    page.await_shown("#tables summary")
    assert page.run("SELECT count(*) FROM traffic") == [["4320"]]
    assert page.run("DROP TABLE traffic").startswith("forbidden")
    cluster.request("/v1/tokens/revoke", json.dumps({"name": "read"}))
    page.click("Run")
    page.await_shown("#sign-in-error")
    assert "traffic" not in page.driver.page_source and page.script("return { ...sessionStorage }") == {"draft": "DROP TABLE traffic"}


def test_it_works_over_tls_and_signing_out_forgets_the_token(page, cluster):
    enter(page, cluster, peer=5, scheme="https")
    page.driver.refresh()
    assert page.await_shown("#peer") == ["at p5"]
    page.click("Sign out")
    page.await_shown("#token")
    assert not page.script("return sessionStorage.length + localStorage.length + document.cookie.length")


def test_the_editor_knows_the_schema_and_every_example_runs(console):
    assert {"errors", "traffic"} <= set(console.texts("#tables summary"))
    console.click("traffic")
    eventually(lambda: "Count the rows of traffic" in console.texts("#examples button"), "its examples")
    assert "rtt_usinteger" in console.texts("#tables button")
    examples = console.texts("#examples button")
    assert len(examples) == 5
    for example in examples:
        console.click(example)
        assert isinstance(console.outcome(), list) and console.facts()["Answer"] != "0 rows"

    console.type("SELECT max(subscr")
    editor, = console.in_editor(".cm-content")
    eventually(lambda: console.completions() == ["subscriber_id"], "a completion")
    ActionChains(console.driver).send_keys(Keys.TAB).perform()
    assert editor.text == "SELECT max(subscriber_id)"
    console.type("SELECT approx_q")
    eventually(lambda: console.completions() == ["approx_quantile"], "a completion")
    assert console.in_editor(".tok-keyword")[0].value_of_css_property("color") == "rgba(37, 99, 208, 1)"


def test_an_answer_has_its_snapshot_bounds_routes_and_chart(console, cluster):
    sql = "SELECT region, approx_quantile(rtt_us, 0.99) AS p99, count(*) AS flows FROM traffic GROUP BY 1 ORDER BY 2 DESC"
    rows = console.run(sql)
    answer = cluster.ask(sql, snapshot=int(console.facts()["Snapshot"]))
    assert [[region, float(p99), int(flows)] for region, p99, flows in rows] == answer["rows"]
    assert console.facts()["Routes"] == "coded" and console.texts("th .bound") == ["± 1%, always"]
    regions, p99s, flows = map(list, zip(*answer["rows"]))
    assert console.chart() == ["bar", regions, [[None, p99s]]]
    console.photograph("bars")
    console.find("#answer select").send_keys("flows")
    assert console.chart()[2] == [[None, flows]]

    sql = "SELECT date_trunc('hour', ts) AS hour, direction, count(*) FROM traffic GROUP BY 1, 2 ORDER BY 1, 2"
    assert console.run(sql) == as_shown(cluster.rows(sql))
    kind, _, series = console.chart()
    assert kind == "line" and dict(series) == {way: [n for _, it, n in cluster.rows(sql) if it == way] for way in ("up", "down")}
    console.photograph("lines")


def test_long_answers_are_paged_and_no_digit_is_lost(console, cluster):
    sql = "SELECT src_port, sum(bytes) * 1000000000000000000 + 1 FROM traffic GROUP BY 1 ORDER BY 1"
    expected = as_shown(cluster.rows(sql))
    assert console.run(sql) == expected[:200]
    console.click("Next")
    assert console.outcome() == expected[200:400]
    assert f"30 of {len(expected):,} rows are drawn" in console.texts("#answer .hint")


def test_a_snapshot_can_be_pinned_and_advice_can_be_taken(console, cluster):
    # A rollup may not name every column.
    assert console.run("CREATE TABLE visits (page VARCHAR, n INT, ms INT, FAMILY a (page), FAMILY b (n), FAMILY c (ms))") == []
    eventually(lambda: "visits" in console.texts("#tables summary"), "the new table")
    first, _ = (cluster.deliver("visits", "page,n\n" + "home,1\n" * 4320)["snapshot"] for _ in range(2))
    sql = "SELECT page, sum(n) FROM visits GROUP BY 1"
    assert console.run(sql) == [["home", "8640"]] and "coded" not in console.facts()["Routes"]
    console.click("Explain")
    console.outcome()
    console.photograph("explain")
    console.click("Put in the editor")
    console.click("Run")
    assert console.outcome() == []
    await_rollups(cluster)
    assert console.run(sql) == [["home", "8640"]] and console.facts()["Routes"] == "coded"
    console.find("#snapshot").send_keys(str(first))
    assert console.run(sql) == [["home", "4320"]] and console.facts()["Snapshot"] == str(first)


def test_the_picture_names_the_stragglers(console, cluster):
    frozen = cluster.most_dispensable(4, range(1, 14))
    names = {f"p{peer}" for peer in frozen}
    console.click("traffic")
    with cluster.while_frozen(*frozen):
        console.run("SELECT sum(drops) FROM traffic")
        assert set(console.texts(".fans .ignored text")) == names
        assert set(console.texts(".fans :is(.decoded, .parity) text")) == {f"p{peer}" for peer in cluster.healthy()}
        assert console.texts(".fans .outcome") == ["10 replies decoded, 4 stragglers ignored"]

        console.run("SELECT date_trunc('hour', ts) AS hour, app, count(*) AS flows\nFROM traffic WHERE ts >= '2027-01-04 00:20'\nGROUP BY 1, 2 ORDER BY 1, 2")
        assert "rebuilt" in console.facts()["Routes"] and "from the rollup traffic_by_app" in console.texts("figcaption")[-1]
        bypassed, leads = (set(console.texts(f".fans .{fate} text")) for fate in ("bypassed", "led"))
        assert bypassed & names and leads and not leads & names
        console.photograph("stragglers")
    cluster.await_whole()
    assert "trace" not in cluster.ask("SELECT sum(drops) FROM traffic")["stats"]


def test_cancelling_stops_the_query(console, cluster):
    is_running = lambda: cluster.request("/v1/queries", peer=0)["queries"]
    ports = "(SELECT src_port FROM traffic GROUP BY 1)"
    console.type(f"SELECT count(*) FROM {ports} a, {ports} b, {ports} c, {ports} d", Keys.CONTROL, Keys.ENTER)
    eventually(is_running, "the query to arrive")
    console.click("Cancel")
    assert console.outcome() == "The query was cancelled."
    eventually(lambda: not is_running(), "the query to end")


def test_hostile_strings_stay_text(page, cluster):
    table, column = "<img src=x onerror=window.hacked=1>.a", "</th><script>window.hacked=1</script>"
    cluster.ask(f'CREATE TABLE "{table}" ("{column}" VARCHAR, "__proto__" BIGINT, ts TIMESTAMP, a INT, b INT, c INT)')
    rows = [{column: text, "__proto__": n, "ts": f"2027-01-04 0{hour}:00:00"} for n, text in enumerate(HOSTILE + [None]) for hour in (1, 2)]
    cluster.deliver(urllib.parse.quote(table, safe=""), "\n".join(map(json.dumps, rows)), NDJSON)
    console = enter(page, cluster)
    assert console.texts("#tables summary")[0] == table and f"{column}text" in console.texts("#tables button")

    console.click(f"Top 20 by {column}")
    assert [text for text, _ in console.outcome()] == ["NULL", *reversed(HOSTILE)]
    assert console.texts("th div")[0] == column and len(console.texts("td.null")) == 1
    assert console.chart()[1][-1] == HOSTILE[0][:23] + "…"
    assert console.script("return document.documentElement.scrollWidth <= innerWidth"), "a long value has widened the page"
    console.photograph("hostile")
    assert len(console.run(f'SELECT date_trunc(\'hour\', ts), "{column}", sum("__proto__") FROM "{table}" GROUP BY 1, 2')) == len(rows)
    assert console.chart()[0] == "line"
    console.click("Which route does a query take?")
    console.outcome()
    assert table in console.texts(".plan")[0]
    assert HOSTILE[1] in console.run(f'SELECT count(*) FROM "{HOSTILE[1]}"')
    console.type("SELECT hacked")
    eventually(lambda: table in console.completions(), "completions")

    assert console.script("return [window.hacked, document.querySelectorAll('main :is(script, img, h1)').length]") == [None, 0]
    cluster.ask(f'DROP TABLE "{table}"')


def test_the_map_follows_a_loss_and_its_repair(page, start_cluster):
    cluster = start_cluster(peers=15, flags=["--drag", "--grace-seconds", 3, "--stripe-rows", 600])
    eventually(lambda: cluster.request("/v1/peers/p14/drain", "") == {"groups": 0, "stripes": 0, "votes": False}, "a spare")
    Table(cluster).fill(8)
    enter(page, cluster).click("Cluster")
    assert page.await_shown(".chip.draining") == ["p14"] and len(page.texts(".tile i")) == 15 and not page.texts("#cell li")

    # The spare's disk is so slow that the repair stays under way.
    cluster.drag(14, sync_ms=600_000)
    cluster.request("/v1/peers/p14/undrain", "")
    victim = next(peer for peer in range(1, 14) if f"p{peer}" not in cluster.status()["catalog"]["voters"])
    cluster.kill(victim)
    eventually(lambda: any(re.match(rf"p{victim} → p14: \d+ fragments? to go", it) for it in page.texts("#cell li")), "a repair")
    assert page.texts(".chip.down") == [f"p{victim}"] and page.texts(".chip.repairing") == ["p14"]
    assert page.facts()["Peers up"] == "14 of 15" and page.facts()["Degraded"] != "0"
    page.photograph("map")
    cluster.kill(14)


def test_the_map_and_the_picture_reach_other_cells(page, start_cluster):
    cluster = start_cluster(peers=28, flags=["--cell-size", 14])
    cells = {cell["name"]: {peer["id"] for peer in cell["peers"]} for cell in cluster.request("/v1/map")["cells"]}
    far_cell, far = next((name, peers) for name, peers in cells.items() if "p0" not in peers)
    victim = int(min(far - set(cluster.status()["catalog"]["voters"]))[1:])
    cluster.ask("CREATE TABLE t (a INT, b INT, FAMILY a (a), FAMILY b (b))")
    cluster.deliver("t", "a,b\n1,2", peer=victim)
    cluster.kill(victim)
    assert enter(page, cluster).run("SELECT sum(a) FROM t") == [["1"]]
    assert set(page.texts(".fans g text")) == far and f"p{victim}" in page.texts(".fans .ignored text")
    page.click("Cluster")
    eventually(lambda: page.texts(".chip.down") == [f"p{victim}"], "the loss")
    assert len(page.texts(".tile")) == 2 and page.texts("#cell h2")[0] == f"Cell {far_cell}" and set(page.texts(".chip")) == far


def test_the_map_shows_the_alarm_for_lost_commits(console, cluster):
    reply = cluster.request("/v1/map")
    reply["status"]["catalog"]["lost_snapshot"] = 1234
    console.script("window.fetch = async () => new Response(arguments[0])", json.dumps(reply))
    console.click("Cluster")
    console.await_shown(".tile i")
    assert "lost snapshot 1234" in "".join(console.texts("#health .alarm"))


def test_the_map_of_nine_thousand_peers_fits_a_screen(console, cluster):
    """No test can start so many, so the page is given a real cell's reply, repeated."""
    real = cluster.request("/v1/map")
    cell, peer = real["cells"][0], real["cells"][0]["peers"][0]
    peers = [peer | {"id": f"p{n}", "address": f"10.0.{n // 250}.{n % 250}:7402", "state": "up"} for n in range(9000)]
    cells = [cell | {"name": f"c{n}", "peers": peers[n * 9000 // 64:(n + 1) * 9000 // 64]} for n in range(64)]
    for number, state in [(77, "down"), (1500, "slow"), (3003, "draining"), (8200, "full"), *((n, "down") for n in range(5700, 5712))]:
        peers[number]["state"] = state
    peers[5650]["lacking"], peers[5700]["domain"] = 7, HOSTILE[2]
    cells[40]["repairs"] = [{"from": f"p{5700 + n}", "to": f"p{5630 + 3 * n}", "fragments": 90 - n} for n in range(12)]
    fleet = {"cells": cells, "status": real["status"] | {"cells": 64, "peers": {"total": 9000, "up": 8987}}}
    console.script("window.fetch = async () => new Response(arguments[0])", json.dumps(fleet))
    console.click("Cluster")

    assert len(console.await_shown(".tile i")) == 9000
    assert console.texts(".tile.warning .caption") == ["c01 down", "c101 slow", "c4012 down", "c581 full"]
    assert console.script("""return [...document.querySelectorAll('.tile i')].map((it) => it.getBoundingClientRect())
        .every(({ right, bottom, width }) => right <= innerWidth && bottom <= innerHeight && width >= 5)""")
    assert console.texts("#cell h2")[0] == "Cell c40", "it opens the worst cell"
    assert {"p5700 → p5630: 90 fragments to go", "p5650 rebuilds 7 fragments of its own"} <= set(console.texts("#cell li"))
    console.photograph("fleet")
    console.script("document.getElementById('tile-c10').click()")
    assert console.texts(".chip.slow") == ["p1500"]
    console.find("#find").send_keys("10.0.32.200")
    assert console.texts(".chip.sought.full") == ["p8200"]
