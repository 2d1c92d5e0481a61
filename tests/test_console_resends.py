"""A statement from the console takes effect once. A browser repeats a POST by itself if a connection that it had used before breaks."""
import contextlib
import json
import socket
import threading

from selenium.webdriver import Keys

from browser import Console, chromium
from cluster import PATIENCE, connect, refused


class Link:
    """Passes everything on, but the reply to the first DROP is lost, and that connection is closed when `closing` is set."""

    def __init__(self, address):
        self.address, self.drops = address, 0
        self.answered, self.closing = threading.Event(), threading.Event()
        self.door = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, far, has_drop = self.door.accept()[0], connect(self.address), threading.Event()
                for work in self.requests, self.replies:
                    threading.Thread(target=work, args=(near, far, has_drop), daemon=True).start()

    def requests(self, near, far, has_drop):
        with contextlib.suppress(OSError):
            while data := near.recv(1 << 16):
                if b"DROP TABLE" in data:
                    self.drops += 1
                    if self.drops == 1:
                        has_drop.set()
                far.sendall(data)

    def replies(self, near, far, has_drop):
        with contextlib.suppress(OSError), near, far:
            while data := far.recv(1 << 16):
                if has_drop.is_set():
                    self.answered.set()
                    self.closing.wait(PATIENCE)
                    break
                near.sendall(data)
            near.shutdown(socket.SHUT_RDWR)


def test_a_drop_whose_reply_is_lost_does_not_drop_the_next_table(cluster):
    table = "t"
    cluster.ask(create := f"CREATE TABLE {table} (a INT, b INT)")
    link = Link(cluster.peers[0]["http"])
    with chromium() as driver, link.door:
        page = Console(driver)
        driver.get(f"http://127.0.0.1:{link.door.getsockname()[1]}/")
        page.sign_in(cluster.token)
        page.await_shown("#tables > *")
        page.type(f"DROP TABLE {table}", Keys.CONTROL, Keys.ENTER)
        assert link.answered.wait(PATIENCE)
        cluster.ask(create)
        cluster.append(table, "a,b\n1,2\n")
        link.closing.set()
        shown = page.outcome()
    assert cluster.rows(f"SELECT count(*) FROM {table}") == [[1]], shown


def test_only_the_first_copy_of_a_statement_with_a_ticket_changes_anything(cluster):
    cluster.ask(create := "CREATE TABLE ticketed (a INT, b INT)")
    drop = json.dumps({"sql": "DROP TABLE ticketed", "once": {"id": 7, "after": cluster.ask("SELECT 1")["snapshot"]}})
    cluster.request("/v1/sql", drop, peer=0)
    cluster.ask(create)
    for peer in 0, 1:
        assert refused(cluster.request, "/v1/sql", drop, peer=peer).code == "timeout"
    assert cluster.rows("SELECT count(*) FROM ticketed") == [[0]]
