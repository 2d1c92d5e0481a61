"""Who may read the files with secrets, what enters the catalog, and what tokens may see while it is down. Promises 75, 209, 210, 215 and 232."""
import contextlib
import json

from cluster import eventually, refused

WATCHED = ["/v1/status", "/metrics", "/metrics/cluster"]


def contents(files):
    for file in files:
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            yield file, file.read_bytes()


def test_only_its_owner_may_read_a_file_with_a_key_or_a_token(cluster):
    secret = [file for file, content in contents(cluster.directory.rglob("*")) if b"PRIVATE KEY" in content or cluster.token.encode() in content]
    assert len(secret) > len(cluster.peers) and [file for file in secret if file.stat().st_mode & 0o077] == []


def test_a_common_word_becomes_a_label_and_no_address_does(cluster):
    def in_the_catalog(text):
        return any(text.encode() in content for _, content in contents(cluster.directory.glob("p*/catalog/*")))

    addresses = ["198.51.100.77", "2001:db8::77"]
    cluster.ask("CREATE TABLE t (note VARCHAR, a INT, b INT)")
    body = "note\n" + "".join(f"{text}\n" for text in [*addresses, "commonplace"]) * 100
    eventually(lambda: cluster.deliver("t", body, peer=0) and in_the_catalog("commonplace"), "a label")
    assert not any(map(in_the_catalog, addresses))


def test_a_peer_goes_by_the_tokens_that_it_last_knew(start_cluster):
    def check(*codes):
        assert all(refused(cluster.request, path, token=revoked, peer=0).code in codes for path in WATCHED)
        assert all(cluster.request(path, token=kept, peer=0) for path in WATCHED)

    cluster = start_cluster()
    kept, revoked = (cluster.request("/v1/tokens", json.dumps({"name": name, "role": "read"}))["token"] for name in ("kept", "revoked"))
    cluster.request("/v1/tokens/revoke", '{"name": "revoked"}')
    cluster.ask("CREATE TABLE t (a INT, b INT)")
    cluster.deliver("t", "a\n1\n")
    cluster.ask("SELECT count(*) FROM t", peer=0)
    check("unauthorized")
    cluster.kill(*range(5, 14))
    eventually(lambda: not cluster.status(token=kept, peer=0)["catalog"]["writable"], "the catalog to be down")
    check("unauthorized", "no_quorum")  # It cannot tell that token from one that was made since.
    cluster.kill(*range(5))
    cluster.command("status", ok=False)
