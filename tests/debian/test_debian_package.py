"""`deploy/package` packs the tested binary, and dpkg installs, upgrades and purges it in an empty root."""
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "deploy/package"


def run(*argv, **variables):
    return subprocess.run(argv, env=os.environ | variables, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="dpkg needs root")
def test_the_package_has_all_that_its_unit_names_and_leaves_the_data_behind(binary, tmp_path):
    package = run(SCRIPT, binary, CARGO_TARGET_DIR=str(tmp_path / "target"), DPKG_DEB_COMPRESSOR_TYPE="none").strip()
    root = tmp_path / "root"
    (root / "var/lib/dpkg").mkdir(parents=True)
    dpkg = ["dpkg", f"--root={root}", f"--log={root}/dpkg.log", "--force-script-chrootless", "--force-depends"]

    run(*dpkg, "--install", package)
    unit, = root.glob("**/lib/systemd/system/shardcount.service")
    settings = dict(re.findall(r"^(\w+)=(\S*)", unit.read_text(), re.MULTILINE))
    program = root / settings["ExecStart"].lstrip("/")
    assert run(program, "schema", "flows") == run(binary, "schema", "flows")
    assert not list(root.glob("etc/systemd/**/*.service")), "the unit is enabled before the peer has its file"

    kept = [root / settings["LoadCredential"].partition(":/")[2], root / "var/lib" / settings["StateDirectory"] / "p0/fragment"]
    for file in kept:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("kept")
    run(*dpkg, "--install", package)
    run(*dpkg, "--purge", "shardcount")
    assert not program.exists() and not unit.exists()
    assert [file.read_text() for file in kept] == ["kept", "kept"]
    assert re.search(rf"^{settings['User']}:.*nologin$", (root / "etc/passwd").read_text(), re.MULTILINE)
    shutil.rmtree(tmp_path / "target")
