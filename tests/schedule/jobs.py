"""Cuts the tests into jobs, each of which is one process. cargo and pytest say which tests there are, so no list is kept by hand."""
import hashlib
import json
import os
import re
import subprocess
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

TESTS = Path(__file__).resolve().parent.parent
ROOT = TESTS.parent
TEST_SECONDS = int(os.environ.get("TEST_SECONDS", 900))
PYTEST = [sys.executable, "-m", "pytest", "-p", "no:cacheprovider", "-p", "schedule.plugin", "-c", str(TESTS / "pytest.ini")]
# The folder, in a job's directory, that has its clusters and other files.
FILES = "files"
CARGO_TEST = ["cargo", "test", "--locked", "--release", "--workspace"]


@dataclass
class Job:
    """A binary of Rust tests."""

    name: str
    argv: list[str]
    cwd: Path = ROOT
    variables: dict[str, str] = field(default_factory=dict)
    own_cores: int = 0
    in_memory: bool = False

    @property
    def background(self) -> bool:
        """The simulation has its own clock, so it can live on the processor time that the other jobs leave."""
        return self.name.startswith("crates/sim/")

    def prepare(self, directory: Path) -> list[str]:
        """The command, whose output will go to `log` in this directory."""
        return self.argv

    def outcomes(self, directory: Path) -> Counter[str]:
        outcomes: Counter[str] = Counter()
        for counts in re.findall(rb"test result: \w+\. (\d+) passed; (\d+) failed; (\d+) ignored", (directory / "log").read_bytes()):
            outcomes.update(dict(zip(["passed", "failed", "skipped"], map(int, counts))))
        return outcomes

    def reasons(self, directory: Path) -> list[str]:
        """Where each failed test stopped, and why."""
        log = (directory / "log").read_text(errors="replace")
        return [" ".join(panic.split()) for panic in re.findall(r"^thread .* panicked at .*(?:\n(?!note: ).+){1,3}", log, re.MULTILINE)]


@dataclass
class PytestJob(Job):
    """One black-box test, or those of a file that share a fixture."""

    tests: list[str] = field(default_factory=list)

    def prepare(self, directory: Path) -> list[str]:
        (directory / "tests.json").write_text(json.dumps(self.tests))
        limit = ["-o", f"faulthandler_timeout={TEST_SECONDS}", "-o", "faulthandler_exit_on_timeout=true"]
        return [*self.argv, "-v", "-rsx", *limit, f"--job={directory}", f"--basetemp={directory / FILES / 'tmp'}"]

    def outcomes(self, directory: Path) -> Counter[str]:
        """A test that was listed and has not reported has failed."""
        file = directory / "outcomes.json"
        reported = json.loads(file.read_text()) if file.exists() else {}
        return Counter(reported.get(test, "failed").replace("error", "failed") for test in self.tests)

    def reasons(self, directory: Path) -> list[str]:
        file = directory / "reasons"
        return file.read_text().splitlines() if file.exists() else []


def rust() -> list[Job]:
    built = subprocess.run([*CARGO_TEST, "--quiet", "--no-run", "--message-format=json-render-diagnostics"], cwd=ROOT, check=True, stdout=subprocess.PIPE)
    jobs = []
    for message in map(json.loads, built.stdout.splitlines()):
        if message.get("executable") and message["profile"]["test"]:
            source, crate = Path(message["target"]["src_path"]).relative_to(ROOT), Path(message["manifest_path"]).parent
            jobs.append(Job(str(source), [message["executable"]], cwd=crate, variables={"CARGO": "cargo", "CARGO_MANIFEST_DIR": str(crate)}))
    assert jobs, "cargo has named no binary of tests"
    return [*jobs, Job("doctests", [*CARGO_TEST, "--offline", "--doc", "--no-fail-fast"])]


def black_box(arguments: list[str], scratch: Path) -> list[Job]:
    """The jobs of the tests that pytest selects with these arguments."""
    listing, selection = scratch / "listing.json", ["--ignore=target", *(arguments or ["tests"])]
    listed = subprocess.run([*PYTEST, "--collect-only", "-qq", f"--list-to={listing}", *selection], cwd=ROOT, stdout=subprocess.PIPE, text=True)
    if listed.returncode:
        sys.exit(listed.stdout)
    groups = defaultdict(list)
    for test in json.loads(listing.read_text()):
        groups[test["id"].split("::")[0] if test["shares"] else shortened(test["id"])].append(test)
    return [
        PytestJob(
            name,
            [*PYTEST, tests[0]["file"]],
            own_cores=max(test["own_cores"] for test in tests),
            in_memory=not any(test["on_disk"] for test in tests),
            tests=[test["id"] for test in tests],
        )
        for name, tests in groups.items()
    ]


def shortened(name: str) -> str:
    """Some tests have whole statements as parameters."""
    return name if len(name) <= 200 else f"{name[:190]}~{hashlib.sha256(name.encode()).hexdigest()[:8]}"
