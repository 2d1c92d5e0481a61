"""However a test goes wrong, the scheduler counts a failure. It leaves no job out, and no process behind."""
import os
import sys

import psutil
import pytest

from schedule import jobs, pool
from schedule.budget import Budget, Need
from schedule.record import Cost

SAMPLE = """
import os, subprocess, threading, pytest

@pytest.fixture(scope="module")
def shared(): return []
@pytest.fixture
def broken(): yield; raise OSError

def test_first(shared): shared.append(1)
def test_second(shared): assert shared == [1]
def test_fails(tmp_path): (tmp_path / "clue").write_text("kept"); assert 6 * 7 == 41, "the sum is off"
def test_teardown(broken): pass
def test_vanishes(): os._exit(0)
def test_hangs(): threading.Event().wait()
def test_leaves_a_process(): open(__file__ + ".pid", "w").write(str(subprocess.Popen(["sleep", "100"], start_new_session=True).pid))
"""


def run(todo, scratch):
    budget = Budget(os.sched_getaffinity(0), 1, 100, {job.name: Need(Cost(1, 0, 0)) for job in todo})
    return {result.job.name.partition("::")[2]: result for result in pool.run(todo, budget, scratch)}


def test_each_way_to_fail_counts(tmp_path, monkeypatch):
    monkeypatch.setattr(jobs, "TEST_SECONDS", 15)
    (tmp_path / "test_sample.py").write_text(SAMPLE)
    results = run(jobs.black_box([str(tmp_path / "test_sample.py")], tmp_path), tmp_path)
    failures = dict.fromkeys(["test_fails", "test_teardown", "test_vanishes", "test_hangs"], {"failed": 1})
    assert {name: dict(result.outcomes) for name, result in results.items()} == {"": {"passed": 2}, "test_leaves_a_process": {"passed": 1}} | failures
    assert "in test_hangs" in (results["test_hangs"].directory / "log").read_text()
    [reason] = results["test_fails"].reasons()
    assert reason.startswith("test_fails at test_sample.py:11 AssertionError: the sum is off")
    assert all(results[name].reasons()[0] for name in failures)
    assert {clue.read_text() for clue in results["test_fails"].directory.rglob("clue")} == {"kept"}
    assert not psutil.pid_exists(int((tmp_path / "test_sample.py.pid").read_text()))


@pytest.mark.parametrize("end", ["os._exit(1)", "time.sleep(100)"])
def test_a_binary_fails_if_it_crashes_or_hangs_after_its_tests_have_passed(tmp_path, monkeypatch, end):
    monkeypatch.setattr(pool, "LONGEST_SILENCE", 2)
    program = f"import os, time; print('test result: ok. 3 passed; 0 failed; 0 ignored', flush=True); {end}"
    assert run([jobs.Job("binary", [sys.executable, "-c", program])], tmp_path)[""].outcomes["failed"] == 1


def test_the_reason_of_a_rust_test_is_its_panic(tmp_path):
    panic = "thread 'sums' (7) panicked at src/lib.rs:3:5:\nassertion `left == right` failed\n  left: 1\n right: 2\nnote: run with a backtrace"
    result = run([jobs.Job("binary", [sys.executable, "-c", f"print({panic!r}); exit(101)"])], tmp_path)[""]
    assert result.reasons() == ["thread 'sums' (7) panicked at src/lib.rs:3:5: assertion `left == right` failed left: 1 right: 2"]


@pytest.mark.parametrize("cores", [1, 2, 5, 32])
def test_every_job_gets_its_turn_on_any_machine_and_owned_cores_are_not_shared(cores):
    needs = {str(n): Need(Cost(10, n * n, 300 * (n % 5)), own_cores=[0, 0, 2, 0, 4, 0, 0][n % 7]) for n in range(40)}
    budget, waiting, running = Budget(set(range(cores)), 0.6, 1000, needs), list(needs), {}
    while waiting:
        running |= {name: taken for name in waiting if (taken := budget.take(name))}
        waiting = [name for name in waiting if name not in running]
        assert len(running) == 1 or sum(needs[name].cost.mib for name in running) <= 1000
        assert not any(running[name] & running[other] for name in running if needs[name].own_cores for other in running if other != name)
        assert running
        budget.give_back(oldest := next(iter(running)))
        del running[oldest]
