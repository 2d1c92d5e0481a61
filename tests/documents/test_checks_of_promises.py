"""Every scenario and test that tools/promises/PROMISES.md names as a promise's check exists."""
import fnmatch
import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TOOL = ROOT / "tools/promises"
LIST = (TOOL / "PROMISES.md").read_text().split("\n## Where the documents promise less")[0]
ROWS = re.findall(r"^\| (\d+) \| (.*) \| (.*) \|$", LIST, re.MULTILINE)


def test_each_promise_has_one_row():
    assert len(ROWS) >= 242 and sorted(int(number) for number, *_ in ROWS) == list(range(1, len(ROWS) + 1))


def test_each_check_exists():
    def exists(name):
        return (ROOT / name).is_file() if name.startswith("tests/") else fnmatch.filter(scenarios, name)

    scenarios = subprocess.check_output([sys.executable, "-B", "-c", "import promises; print(*promises.EVERYTHING)"], cwd=TOOL, text=True).split()
    # The words before a colon say which part of the promise is meant.
    named = [(number, name) for number, _, checks in ROWS for part in re.split(r"[;.] ", checks)
             for name in re.findall(r"`(.*?)`", part.rpartition(": ")[2])]
    assert named and [(number, name) for number, name in named if not exists(name)] == []
