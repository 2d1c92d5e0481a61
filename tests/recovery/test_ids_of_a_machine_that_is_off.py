"""After a cluster of `host` is restored from backups, a new machine does not get the ids of one that is off, or of a living one."""
import contextlib
import json
import os
import shutil
import signal
import subprocess

import pytest

from cluster import eventually, own_address, program
from installation import install  # noqa: F401
from known_issues import BugShown, open_bug, shows_the_bug

SECRET = "0123456789abcdef" * 2


@pytest.mark.parametrize("is_off", [True, False], ids=["off", "living"])
@pytest.mark.parametrize("with_config", [pytest.param(True, id="whole-directories"),
                                         pytest.param(False, id="control-only-the-peers-dirs")])
def test_no_two_machines_have_one_id(binary, tmp_path, with_config, is_off):
    addresses, running = [own_address() for _ in range(6)], {}
    home = lambda machine: tmp_path / f"m{machine}"
    ids = lambda machine: {peer["id"] for peer in json.loads((home(machine) / "cluster.json").read_text())["peers"]}

    with contextlib.ExitStack() as stack:

        def start(*machines):
            for machine in machines:
                (home(machine) / "cluster.json").unlink(missing_ok=True)
                running[machine] = stack.enter_context(program(
                    binary, "host", "--dir", home(machine), "--address", addresses[machine], "--seed", f"{addresses[0]}:7399",
                    "--machines", 4, "--peers", 4, "--join-token", SECRET))
            eventually(lambda: all((home(machine) / "cluster.json").exists() for machine in machines), "the machines")

        def stop():
            for process in running.values():
                os.kill(process.pid, signal.SIGTERM)
            while running:
                running.popitem()[1].wait()

        start(0, 1, 2, 3)
        stop()
        saved = [home(machine) for machine in range(4)] if with_config else sorted(tmp_path.glob("m?/p*"))
        for number, folder in enumerate(saved):
            subprocess.run(["cp", "-a", folder, tmp_path / f"copy{number}"], check=True)
        start(0, 1, 2, 3, 4)

        stop()
        for number, folder in enumerate(saved):
            shutil.rmtree(folder)
            (tmp_path / f"copy{number}").rename(folder)
        for folder in home(4).glob("p*"):
            shutil.rmtree(folder)
        start(0, 1, 2, 3, *() if is_off else [4])
        start(5)

        assert not ids(4) & ids(5)


@open_bug(1084, raises=BugShown)
def test_invite_gives_no_id_again_after_its_directory_was_restored_too(install, tmp_path):
    cluster = install(1, 14)
    issued = cluster.directory / "config/issued.json"

    def invite():
        cluster.restart(*range(14))
        subprocess.run([cluster.binary, "invite", "--dir", cluster.directory, "--machine", own_address()], check=True, capture_output=True)
        cluster.kill(*range(14))
        return issued.read_text()

    cluster.kill(*range(14))
    copies = {cluster.directory / part: shutil.copytree(cluster.directory / part, tmp_path / f"copy-of-{part}") for part in ("data", "config")}
    forgotten = invite()
    for part, copy in copies.items():
        shutil.rmtree(part)
        shutil.copytree(copy, part)
    issued_again = invite()
    with shows_the_bug():
        assert issued_again != forgotten
