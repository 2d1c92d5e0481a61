"""`load --replace` goes on while an upgrade is finalized, though its draft then gets another id."""
import json
import subprocess
from pathlib import Path

from golden_cluster import Golden, tended

from cluster import PATIENCE, eventually


def test_a_replacement_outlasts_finalize(binary, tmp_path):
    with tended(Golden(binary, tmp_path, Path(__file__).parent / "5a180357")) as golden:
        golden.launch(*golden.members)
        golden.await_serving()
        golden.answer("CREATE LOOKUP TABLE IF NOT EXISTS padded (n INT, pad VARCHAR)")
        draft, rows = f"pg_shardcount_draft_{golden.request('/v1/tables/padded')['id']}", 30_000 * f"1,{'x' * 100}\n"
        argv = [binary, "load", "padded", "-", "--format", "csv", "--replace", "--batch-rows", "5000",
                "--token", golden.token, "--peer", golden.peers[golden.members[0]]["http"]]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
            print("n,pad\n" + rows, end="", file=load.stdin, flush=True)
            eventually(lambda: golden.answer(f"SELECT count(*) FROM {draft}")["rows"][0][0], "the first rows")
            for step in "activate", "finalize":
                eventually(lambda step=step: golden.request(f"/v1/upgrade/{step}", json.dumps({"version": 3})), step)
            said = load.communicate(rows, timeout=PATIENCE)[0]
        assert load.returncode == 0, said
        assert golden.answer("SELECT count(*) FROM padded")["rows"] == [[60_000]]
