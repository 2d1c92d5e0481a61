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
    needs = {"own_cores": mark.args[0] if mark else 0, "on_disk": item.get_closest_marker("on_disk") is not None}
    return {"id": item.nodeid, "file": str(item.path), "shares": shares_a_fixture(item)} | needs


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.option.job:
        wanted = set(json.loads((config.option.job / "tests.json").read_text()))
        items[:] = [item for item in items if item.nodeid in wanted]


def pytest_collection_finish(session: pytest.Session) -> None:
    if session.config.option.list_to:
        session.config.option.list_to.write_text(json.dumps([describe(item) for item in session.items]))


def reason(report: pytest.TestReport) -> str:
    """One line with the test, the last line that it ran in each file, and the error."""
    trace = getattr(getattr(report.longrepr, "reprtraceback", None), "reprentries", [])
    places = {Path(place.path).name: place.lineno for entry in trace if (place := getattr(entry, "reprfileloc", None))}
    error = getattr(getattr(report.longrepr, "reprcrash", None), "message", report.longreprtext)
    return " ".join([report.nodeid.split("::")[-1][:120], "at", *(f"{file}:{line}" for file, line in places.items()), *error.split()])


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter, config: pytest.Config) -> None:
    if config.option.job:
        kinds = ["passed", "skipped", "xfailed", "xpassed", "failed", "error"]  # of two outcomes of one test, the later here counts
        outcomes = {report.nodeid: kind for kind in kinds for report in terminalreporter.stats.get(kind, [])}
        (config.option.job / "outcomes.json").write_text(json.dumps(outcomes))
        failed = [report for kind in ("failed", "error") for report in terminalreporter.stats.get(kind, [])]
        (config.option.job / "reasons").write_text("".join(f"{reason(report)}\n" for report in failed))
