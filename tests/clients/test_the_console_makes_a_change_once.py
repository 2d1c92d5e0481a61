"""A change from the console takes effect once, however it is sent or sent again, and a second time only when that is asked for."""
import pytest
from selenium.webdriver import ActionChains, Keys

from browser import signed_in
from cluster import eventually

# The peer answers, and the page never learns of it. Or the request never leaves.
LOSE = """const [send, isSent] = [fetch, arguments[0]];
    window.fetch = async (path, options) => {
        if (!options.body?.includes("INSERT")) return send(path, options);
        window.fetch = send;
        if (isSent) await send(path, options);
        throw new TypeError("Failed to fetch");
    }"""


@pytest.fixture(scope="module")
def console(cluster):
    with signed_in(cluster, "#tables > *") as console:
        yield console
        assert console.complaints() == []


@pytest.fixture
def table(cluster, request):
    name = "".join(letter if letter.isalnum() else "_" for letter in request.node.name.lower())[-40:].lstrip("_")
    cluster.ask(f"CREATE TABLE {name} (a INT, b INT)")
    return name


def count(cluster, table):
    return cluster.rows(f"SELECT count(*) FROM {table}")[0][0]


def by_the_keys(console):
    console.in_editor(".cm-content")[0].send_keys(Keys.CONTROL, Keys.ENTER)


def by_space_on_run(console):
    console.script("run.focus()")
    ActionChains(console.driver).send_keys(Keys.SPACE).perform()


def after_a_reload(console):
    console.driver.refresh()
    console.await_shown("#tables > *")
    console.click("Run")


@pytest.mark.parametrize("again", [by_the_keys, by_space_on_run, after_a_reload])
def test_a_second_press_stores_nothing(cluster, console, table, again):
    assert console.run(f"INSERT INTO {table} VALUES (1, 2)") == []
    again(console)
    eventually(lambda: console.texts("#repeated") or count(cluster, table) > 1, "the second press to be dealt with")
    assert count(cluster, table) == 1
    console.click("Run as a new change")
    assert console.outcome() == [] and count(cluster, table) == 2


@pytest.mark.parametrize("is_sent", [True, False], ids=["reply", "request"])
def test_a_change_is_stored_once_after_a_lost(cluster, console, table, is_sent):
    insert = f"INSERT INTO {table} VALUES (1, 2)"
    console.script(LOSE, is_sent)
    first = console.run(insert)
    assert console.run(f"SELECT count(*) FROM {table}") == [[str(int(is_sent))]]
    after_a_reload(console)
    console.outcome()
    console.run(f"{insert};")
    assert count(cluster, table) == 1 and "may have taken effect" in first
    assert bool(console.texts("#repeated")) == is_sent


def test_a_refused_change_and_one_that_is_written_again_are_new_ones(cluster, console):
    insert = "INSERT INTO later VALUES (1, 2)"
    assert console.run(insert).startswith("unknown_table")
    cluster.ask("CREATE TABLE later (a INT, b INT)")
    console.click("Run")
    assert console.outcome() == [] and console.run(insert) == []
    assert count(cluster, "later") == 2
