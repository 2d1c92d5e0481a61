"""The part inside pytest: it lists the tests, or runs those of one job and reports on each."""
import json
from pathlib import Path

import pytest


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--list-to", type=Path, help="write the selected tests to this file")
    parser.addoption("--job", type=Path, help="run the tests of this directory's tests.json, and write outcomes.json there")


def shares_a_fixture(item: pytest.Function) -> bool:
    """The session's fixtures hold no state, and do not count."""
    return any(definitions[-1].scope not in ("function", "session") for definitions in item._fixtureinfo.name2fixturedefs.values())


def describe(item: pytest.Item) -> dict[str, object]:
    assert isinstance(item, pytest.Function)
    mark = item.get_closest_marker("own_cores")
    return {"id": item.nodeid, "file": str(item.path), "shares": shares_a_fixture(item), "own_cores": mark.args[0] if mark else 0}


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.option.job:
        wanted = set(json.loads((config.option.job / "tests.json").read_text()))
        items[:] = [item for item in items if item.nodeid in wanted]


def pytest_collection_finish(session: pytest.Session) -> None:
    if session.config.option.list_to:
        session.config.option.list_to.write_text(json.dumps([describe(item) for item in session.items]))


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter, config: pytest.Config) -> None:
    if config.option.job:
        kinds = ["passed", "skipped", "xfailed", "xpassed", "failed", "error"]  # of two outcomes of one test, the later here counts
        outcomes = {report.nodeid: kind for kind in kinds for report in terminalreporter.stats.get(kind, [])}
        (config.option.job / "outcomes.json").write_text(json.dumps(outcomes))
