"""The console's time zone, download, link and history, and signing in while the catalog is down."""
import pytest
from selenium.webdriver.support.select import Select

from browser import Console, chromium, signed_in
from cluster import eventually

BY_DAY = "SELECT date_trunc('day', at) AS day, count(*) FROM flows GROUP BY 1 ORDER BY 1"


@pytest.fixture(scope="module")
def filled(cluster):
    cluster.ask("CREATE TABLE flows (at TIMESTAMPTZ, site VARCHAR, bytes BIGINT)")
    cluster.deliver("flows", "at,bytes\n2027-01-04 02:00:00.000250,1\n2027-01-04 04:00,2\n2027-07-04 12:00,3\n")
    return cluster


@pytest.fixture
def console(filled):
    with signed_in(filled, "#tables summary") as console:
        yield console
        assert console.complaints() == []


def written(console):
    console.await_shown("#tables summary")
    return console.in_editor(".cm-content")[0].text


def test_a_zone_decides_the_days_and_how_instants_are_shown(console):
    assert console.run(BY_DAY) == [["2027-01-04T00:00:00Z", "2"], ["2027-07-04T00:00:00Z", "1"]]
    Select(console.find("#zone")).select_by_visible_text("America/St_Johns")
    console.driver.refresh()
    console.await_shown("#tables summary")
    assert console.run(BY_DAY) == [["2027-01-03T00:00:00-03:30", "1"], ["2027-01-04T00:00:00-03:30", "1"], ["2027-07-04T00:00:00-02:30", "1"]]
    console.photograph("local-days")
    assert console.run("SELECT min(at), min(at)::TIMESTAMP FROM flows")[0][0] == "2027-01-03T22:30:00.000250-03:30"


def test_a_download_has_every_row_and_digit_as_the_shell_gives_them(filled, console, tmp_path):
    console.driver.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    sql = ("SELECT n, n * 10000000000000001::DECIMAL(38, 0) AS \"a,b\", (2 * n + 1) / 8.0 AS part, n > 1 AS big, "
           "CASE n WHEN 1 THEN '' WHEN 2 THEN 'ø \"q\"' || chr(10) END AS s FROM generate_series(1, 3637) AS n ORDER BY 1")
    console.run(sql)
    console.click("Download CSV")
    path = tmp_path / f"answer-{console.facts()['Snapshot']}.csv"
    eventually(lambda: path.exists() and not list(tmp_path.glob("*.crdownload")), "the download")
    assert path.read_text().count("\n") == 3639 and filled.command("sql", "--format", "csv", sql).startswith(path.read_text())


def test_a_download_has_no_text_that_a_spreadsheet_would_run(console, tmp_path):
    """Bug 2161."""
    console.driver.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    console.run("SELECT '=SUM(1,2)' AS \"=a\", '+1' AS b, '-1' AS c, '@A1' AS d, chr(9) || '=1' AS e, 'a=b' AS f, NULL::TEXT AS g, -1 AS n, -1.5 AS m")
    console.click("Download CSV")
    path = tmp_path / f"answer-{console.facts()['Snapshot']}.csv"
    eventually(lambda: path.exists() and not list(tmp_path.glob("*.crdownload")), "the download")
    assert path.read_text() == "'=a,b,c,d,e,f,g,n,m\n\"'=SUM(1,2)\",'+1,'-1,'@A1,'\t=1,a=b,,-1,-1.5\n"


def test_a_link_gives_the_same_answer_later_and_runs_nothing_by_itself(filled, console):
    filled.ask("CREATE TABLE growing (at TIMESTAMPTZ, n INT)")
    filled.deliver("growing", "at,n\n2027-01-04 23:30,1\n")
    Select(console.find("#zone")).select_by_visible_text("Europe/Oslo")
    first = console.run(sql := "SELECT at::DATE, sum(n), '#&+%' FROM growing GROUP BY 1")
    link = console.find("#answer a").get_attribute("href")
    filled.deliver("growing", "at,n\n2027-01-04 23:30,2\n")
    with chromium() as driver:
        colleague = Console(driver)
        driver.get(link)
        colleague.sign_in(filled.token)
        assert (written(colleague), colleague.texts("#answer .facts")) == (sql, [])
        colleague.click("Run")
        assert colleague.outcome() == first == [["2027-01-05", "1", "#&+%"]]
    assert filled.token not in link


def test_what_was_written_outlasts_a_reload_and_a_revocation_but_not_signing_out(filled, console):
    token = filled.request("/v1/tokens", b'{"name": "brief", "role": "read"}')["token"]
    console.click("Sign out")
    console.sign_in(token)
    console.await_shown("#tables summary")
    for sql in ["SELECT 1", "SELECT 2", "SELECT 1"]:
        console.run(sql)
    console.type("SELECT 3")
    console.driver.refresh()
    assert (written(console), console.texts("#history button")) == ("SELECT 3", ["SELECT 1", "SELECT 2"])
    console.click("SELECT 2")
    filled.command("token", "revoke", "brief")
    console.click("Run")
    console.sign_in(filled.token)
    assert written(console) == "SELECT 2"
    console.click("Sign out")
    console.sign_in(filled.token)
    assert (written(console), console.texts("#history button")) == ("", [])


def test_one_can_sign_in_while_the_catalog_has_no_quorum(filled, console):
    voters = [name for name in filled.status()["catalog"]["voters"] if name != "p0"][:5]
    console.click("Sign out")
    with filled.while_frozen(*(int(name[1:]) for name in voters)):
        eventually(lambda: not filled.status(peer=0)["catalog"]["writable"], "the quorum to be lost")
        console.sign_in(filled.token)
        console.await_shown("nav a")
        console.click("Cluster")
        eventually(lambda: sorted(console.texts(".chip.down")) == sorted(voters), "the voters to be named")
