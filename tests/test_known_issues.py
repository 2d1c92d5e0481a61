"""docs/limits.md, the journal and the tests agree on which bugs are still open."""
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# Nobody has brought 85 about again.
WITHOUT_A_TEST = {85}


def unfixed():
    """The files in journal/bugs whose third line does not say Fixed, by their bugs' numbers."""
    files = {}
    for path in ROOT.glob("journal/bugs/[0-9]*.md"):
        state = re.match(r"\*\*(Fixed|Partly fixed|Open)\.\*\*", path.read_text().splitlines()[2])
        assert state, f"the third line of {path.name} must give its state"
        if state[1] != "Fixed":
            files[int(path.name.split("-")[0])] = path.relative_to(ROOT).as_posix()
    return files


def test_the_page_of_limits_describes_just_the_bugs_that_are_not_fixed():
    section = (ROOT / "docs/limits.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    entries = re.findall(r"^\| .*\]\(\.\./(journal/bugs/(\d+)-.*?)\) \|$", section, re.MULTILINE)
    assert {int(number): link for link, number in entries} == unfixed()


def test_just_the_bugs_that_are_not_fixed_have_tests_that_are_expected_to_fail():
    marked = {int(number) for path in ROOT.glob("tests/**/test_*.py") for number in re.findall(r"open_bug\((\d+)", path.read_text())}
    assert marked - unfixed().keys() == set(), "these are marked as open, and the journal does not say so"
    assert unfixed().keys() - marked - WITHOUT_A_TEST == set(), "no test shows these"
