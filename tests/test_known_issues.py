"""The manual, the journal and the tests agree on which bugs are still open."""
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NOT_YET_REPRODUCED = {3009, 3013, 3034, 3046}
OF_DOCUMENTS_OR_TESTS = {1131, 1132, 1133, 3077}
WITHOUT_A_TEST = NOT_YET_REPRODUCED | OF_DOCUMENTS_OR_TESTS


def unfixed():
    """The files in journal/bugs whose third line says neither Fixed nor Limit, by their bugs' numbers."""
    files = {}
    for path in ROOT.glob("journal/bugs/[0-9]*.md"):
        state = re.match(r"\*\*(Fixed|Limit|Partly fixed|Open)\.\*\*", path.read_text().splitlines()[2])
        assert state, f"the third line of {path.name} must give its state"
        if state[1] not in ("Fixed", "Limit"):
            files[int(path.name.split("-")[0])] = path.relative_to(ROOT).as_posix()
    return files


def test_the_manual_describes_just_the_bugs_that_are_not_fixed():
    section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1]
    entries = re.findall(r"^\| .*\]\((journal/bugs/(\d+)-.*?)\) \|$", section, re.MULTILINE)
    assert {int(number): link for link, number in entries} == unfixed()


def test_just_the_bugs_that_are_not_fixed_have_tests_that_are_expected_to_fail():
    marked = {int(number) for path in ROOT.glob("tests/**/test_*.py") for number in re.findall(r"open_bug\((\d+)", path.read_text())}
    assert marked - unfixed().keys() == set(), "these are marked as open, and the journal does not say so"
    assert unfixed().keys() - marked - WITHOUT_A_TEST == set(), "no test shows these"


def test_the_manual_states_each_limit():
    limits = [path for path in ROOT.glob("journal/bugs/[0-9]*.md") if path.read_text().splitlines()[2].startswith("**Limit.**")]
    assert [path.name for path in limits if path.name not in (ROOT / "docs/limits.md").read_text()] == []
