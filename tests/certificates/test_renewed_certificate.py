"""A peer shows clients a renewed certificate without a restart."""
import http.client
import json
import signal
import ssl

from cluster import PATIENCE, eventually


def test_a_renewed_certificate_is_shown_and_a_broken_one_is_not(cluster, tmp_path):
    def borrow(name, peer):
        credentials = json.loads((cluster.directory / f"config/p{peer}.json").read_text())["peer"]["credentials"]
        for part in "certificate", "key":
            (tmp_path / f"{name}.{part}").write_text(credentials[part])
        return credentials["certificate"]

    def install(name, part):
        (tmp_path / f"{name}.{part}").replace(tmp_path / f"live.{part}")

    def ping():
        session.request("GET", "/v1/ping")
        return session.getresponse().read()

    host, port = cluster.peers[0]["http"].rsplit(":", 1)
    shown = lambda: ssl.get_server_certificate((host, int(port)), timeout=PATIENCE)
    first, second, third = map(borrow, ["live", "second", "third"], [1, 2, 3])
    cluster.reconfigure(0, tls={part: str(tmp_path / f"live.{part}") for part in ("certificate", "key")})
    trusting = ssl.create_default_context()
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    session = http.client.HTTPSConnection(host, int(port), timeout=PATIENCE, context=trusting)
    assert (shown(), ping()) == (first, b"{}")

    install("second", "certificate")
    for peer in 0, 1:
        cluster.signal(peer, signal.SIGHUP)
    assert {shown() for _ in range(20)} == {first}, "its key has yet to come"
    install("second", "key")
    cluster.signal(0, signal.SIGHUP)
    eventually(lambda: shown() == second, "the second certificate")

    for part in "key", "certificate":
        install("third", part)
    eventually(lambda: shown() == third, "the third certificate, with no signal")
    assert ping() == b"{}"
    assert session.sock.getpeercert(binary_form=True) == ssl.PEM_cert_to_DER_cert(first), "an open connection goes on"
    assert cluster.listens(1), "SIGHUP ends no peer"
    session.close()
