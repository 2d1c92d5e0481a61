"""Programs that export from one address keep their own sampling rates."""
import subprocess

import pytest

import capture
from cluster import PATIENCE
from listening import Listener, dropped


@pytest.mark.parametrize("version", ["9", "10"])
def test_a_pmacct_that_does_not_sample_gets_no_rate_from_a_softflowd_that_does(cluster, tmp_path, version):
    listener = Listener(cluster, "netflow")
    settings = {"plugins": "nfprobe", "nfprobe_receiver": listener.address, "nfprobe_version": version, "pcap_savefile_delay": 1,
                "pcap_savefile": capture.write(tmp_path / "in.pcap"), "aggregate": "src_host,dst_host,src_port,dst_port,proto"}
    (tmp_path / "pmacct.conf").write_text("".join(f"{key}: {value}\n" for key, value in settings.items()))
    softflowd = ["softflowd", "-d", "-r", "in.pcap", "-n", listener.address, "-c", "none", "-v", version, "-s", "50"]
    subprocess.run(softflowd, cwd=tmp_path, check=True, timeout=PATIENCE)
    by_rate = "SELECT sampling, sum(bytes) FROM t GROUP BY 1 ORDER BY 1"
    [[_, sampled]] = listener.answer(by_rate)
    # It sends its last flows only as it ends, and its exit status is then 0 or 1.
    subprocess.run(["pmacctd", "-f", "pmacct.conf"], cwd=tmp_path, check=False, timeout=PATIENCE)
    assert not dropped(listener.settled())
    assert listener.rows(by_rate) == [[1, sum(flow.packets * flow.length for flow in capture.FLOWS)], [50, sampled]]
