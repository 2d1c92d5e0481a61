"""`load --replace` goes on while an upgrade is finalized."""
import subprocess

from golden_cluster import THIRD_RELEASE, Golden, tended

from cluster import PATIENCE, eventually


def test_a_replacement_outlasts_finalize(binary, tmp_path):
    with tended(Golden(binary, tmp_path, THIRD_RELEASE)) as golden:
        golden.serve()
        golden.answer("CREATE LOOKUP TABLE IF NOT EXISTS padded (n INT, pad VARCHAR)")
        draft, rows = f"pg_shardcount_draft_{golden.request('/v1/tables/padded')['id']}", 30_000 * f"1,{'x' * 100}\n"
        argv = [binary, "load", "padded", "-", "--format", "csv", "--replace", "--batch-rows", "5000",
                "--token", golden.token, "--peer", golden.peers[golden.members[0]]["http"]]
        with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as load:
            print("n,pad\n" + rows, end="", file=load.stdin, flush=True)
            eventually(lambda: golden.answer(f"SELECT count(*) FROM {draft}")["rows"][0][0], "the first rows")
            golden.take("activate", "finalize")
            said = load.communicate(rows, timeout=PATIENCE)[0]
        assert load.returncode == 0, said
        assert golden.answer("SELECT count(*) FROM padded")["rows"] == [[60_000]]
