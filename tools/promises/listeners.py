"""A scenario in which a listener's peer is stopped in good order, and so may lose nothing."""
import signal

import feeds
from nemesis import Nemesis
from restoring import answer, scenario

STOPPED = "91 a stopped listener"


def stop_with_a_queue(n: Nemesis, peer: str, number: int) -> bool:
    """Returns whether the peer claimed to have committed all. Every message of this round begins with the same three digits."""
    listener = feeds.Listener(n, peer)
    listener.sent = (100 + number) * 10_000
    listener.send(300)
    n.rng.choice((n.kill, n.pause, n.isolate))([voter for voter in n.voters() if voter != peer][:n.rng.randint(1, 3)])
    listener.send(3000)
    listener.socket.close()
    n.impair("stop", [peer])
    n.killed.add(peer)
    n.cluster.send([peer], signal.SIGTERM)
    n.run.require(STOPPED, f"{peer} to end", lambda: not n.cluster.alive(peer))
    status: int = n.cluster.processes[peer].returncode
    (rows, distinct), = answer(n, STOPPED, f"SELECT count(*), count(DISTINCT message) FROM syslog WHERE message LIKE 'message {100 + number}%'")["rows"]
    n.log("note", status=status, rows=rows)
    n.expect(STOPPED, "its status, and the rows and distinct rows", [status, rows, distinct], [1, distinct, distinct] if status else [0, 3300, 3300])
    n.mend()
    return status == 0


@scenario(22)
def stopped_listeners(n: Nemesis) -> None:
    """A listener's peer gets SIGTERM just as the leader fails. If it ends with status 0, each message that it was sent is stored once."""
    feeds.create_tables(n)
    peer, = n.some(1)
    clean = [stop_with_a_queue(n, peer, number) for number, _ in enumerate(n.rounds(at_least=3))]
    n.expect(STOPPED, "whether any stop committed all", any(clean), True)
