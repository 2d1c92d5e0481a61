"""Each header in the table of docs/listeners.md gives the host and the app beside it. Promise 220."""
import re
from pathlib import Path

from cluster import connect
from listening import Listener, heard

PAGE = (Path(__file__).parents[2] / "docs/listeners.md").read_text()


def test_each_listed_header(cluster):
    table = PAGE.split("| after the priority |")[1].split("\n\n")[0].splitlines()[2:]
    listed = [re.fullmatch(r"\| `(.*?)`.* \| (?:`(.*)`|NULL) \| (?:`(.*)`|NULL) \|", row).groups() for row in table]
    listener = Listener(cluster, "syslog_udp", allow=["127.0.1.0/24"])
    for number, (text, *_) in enumerate(listed, 100):
        listener.send(f"<189>{text}".encode(), source=f"127.0.1.{number}")
    assert listed and listener.answer("SELECT max(host), max(app) FROM t GROUP BY sender ORDER BY sender") == [names for _, *names in listed]


def test_only_a_time_with_a_zone_is_kept_and_an_unreadable_header_is_stored_whole(cluster):
    sql = "SELECT message, max(ts) > now() - INTERVAL '1 hour' FROM t GROUP BY 1 ORDER BY 1"
    sent = [b"<13>Jan  6 2020 08:00:00+01:00 sw1 su: zone", b"<13>Jan  6 2020 08:00:00 sw1 su: none", b"<13>?? odd header"]
    assert heard(cluster, "syslog_udp", sql, *sent) == [["?? odd header", True], ["none", True], ["zone", False]]


def test_tcp_takes_64_kib_in_each_framing(cluster):
    """The byte that ends a message counts too."""
    listener, message = Listener(cluster, "syslog_tcp"), b"<13>".ljust((64 << 10) - 1, b"x")
    for framed in b"%d %s" % (len(message), message), message + b"\n", message + b"\0":
        with connect(listener.address) as sender:
            sender.sendall(framed)
    listener.await_stored(3)
    assert listener.rows("SELECT length(message), count(*) FROM t GROUP BY 1") == [[len(message) - 4, 3]]
