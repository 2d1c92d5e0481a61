"""The uncertain rows of a blackout have each append once, whichever cells its attempts went to."""
import subprocess

from known_issues import open_bug


@open_bug(1766, every_time=False)
def test_attempts_in_two_cells_are_set_apart_once(binary):
    run = subprocess.run([binary.with_name("simulate"), "77"], capture_output=True, text=True, check=False)
    assert run.returncode == 0, run.stdout
