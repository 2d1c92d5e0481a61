"""The systemd unit lets a peer do all that it does, and the guides leave nothing out."""
import json
import re
import subprocess
from pathlib import Path

import pyarrow as pa

from cluster import PARQUET, eventually, own_address, program
from test_appends import parquet_file

ROOT = Path(__file__).parent.parent
UNIT = (ROOT / "deploy/shardcount.service").read_text()


def analyze(*arguments):
    return subprocess.run(["systemd-analyze", *map(str, arguments)], capture_output=True, text=True)


def setting(name):
    return re.findall(rf"^{name}=(.*)", UNIT, re.MULTILINE)


def test_systemd_finds_the_unit_sound_and_well_confined(binary, tmp_path):
    unit = tmp_path / "shardcount.service"
    unit.write_text(UNIT.replace("/usr/local/bin/shardcount", str(binary)))
    verdict = analyze("verify", unit)
    assert verdict.returncode == 0 and "shardcount" not in verdict.stderr
    verdict = analyze("security", "--offline=true", "--threshold=15", unit)
    assert verdict.returncode == 0, verdict.stdout


def system_calls(name):
    if not name.startswith("@"):
        return {name}
    members = re.findall(r"^\s+([@\w-]+)$", analyze("syscall-filter", name).stdout, re.MULTILINE)
    return set().union(*map(system_calls, members))


def test_the_units_command_needs_nothing_that_the_unit_forbids(cluster, tmp_path):
    """Tests cannot count on systemd as the first process, so the command is traced instead."""
    host, trace = own_address(), tmp_path / "trace"
    listeners = [{"protocol": name, "listen": f"{host}:5514", "allow": ["127.0.0.1"]} for name in ("syslog_udp", "syslog_tcp")]
    file = json.loads(Path(cluster.peers[13]["argv"][3]).read_text())
    (tmp_path / "peer.json").write_text(json.dumps(file | {"listeners": listeners}))
    command = setting("ExecStart")[0].replace("%d", str(tmp_path)).split()[1:]
    cluster.kill(13)
    with program("strace", "-f", "-o", trace, cluster.binary, *command):
        eventually(lambda: cluster.ask("CREATE TABLE IF NOT EXISTS t (a INT, b INT)", peer=13), "the peer to answer")
        cluster.deliver("t", parquet_file(pa.table({"a": [1], "b": [2]})), PARQUET, peer=13)
        assert cluster.rows("SELECT sum(a) FROM t WHERE b > 1", peer=13) == [[1]]
        cluster.request("/metrics", peer=13)
    eventually(lambda: not cluster.listens(13), "the traced peer to end")
    cluster.restart(13)

    traced, (allowed, denied) = trace.read_text(), setting("SystemCallFilter")
    calls = set(re.findall(r"^\d+ +(\w+)\(", traced, re.MULTILINE))
    assert "fdatasync" in calls and calls <= system_calls(allowed) - system_calls(denied.removeprefix("~"))
    assert set(re.findall(r" socket(?:pair)?\((\w+)", traced)) <= set(setting("RestrictAddressFamilies")[0].split())
    assert not re.search(r"PROT_WRITE\|PROT_EXEC|mprotect\(.*PROT_EXEC", traced)
    written = re.findall(r'openat\(\w+, "([^"]*)", O_(?:RDWR|WRONLY)', traced)
    assert written and all(path.startswith(file["dir"]) for path in written)


def test_the_guides_explain_every_setting_alert_and_error(cluster):
    def keys(part, prefix):
        return {prefix + key for key in part}

    file = json.loads(Path(cluster.peers[0]["argv"][3]).read_text())
    settings = keys(file, "") | keys(file["peer"], "peer.") | keys(file["peer"]["settings"], "peer.settings.")
    alerts = re.findall(r"alert: (\w+)", (ROOT / "deploy/alerts.yml").read_text())
    errors = re.findall(r'=> "(\w+)",', (ROOT / "crates/peer/src/error.rs").read_text())
    for guide, names in [("configuration", settings - {"peer", "peer.settings"}), ("operating", alerts), ("http", errors)]:
        text = (ROOT / f"docs/{guide}.md").read_text()
        assert names and [name for name in names if f"`{name}`" not in text] == []
