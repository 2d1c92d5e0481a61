"""`shardcount sql` at a terminal."""
import contextlib
import fcntl
import os
import re
import select
import struct
import subprocess
import termios

import pytest

from cluster import eventually
from test_postgres_sessions import ENDLESS

UP, LEFT, CTRL_C = "\x1b[A", "\x1b[D", "\x03"


class Terminal:
    def __init__(self, master):
        self.master, self.unread = master, b""

    def type(self, keys, *awaited):
        """Types, and waits for each text in turn."""
        os.write(self.master, keys.encode())
        for text in awaited:
            eventually(lambda: self.shows(text.encode()), repr(text))

    def enter(self, keys, *awaited):
        self.type(keys + "\r", *awaited, "shardcount> ")

    def shows(self, text):
        while select.select([self.master], [], [], 0)[0]:
            self.unread = re.sub(rb"\x1b\[[0-9;?]*[a-zA-Z]|\r", b"", self.unread + os.read(self.master, 4096))
        _, found, rest = self.unread.partition(text)
        if found:
            self.unread = rest
        return found or print(self.unread[-200:])


@contextlib.contextmanager
def shell(cluster, home):
    master, slave = os.openpty()
    fcntl.ioctl(slave, termios.TIOCSWINSZ, struct.pack("4H", 40, 200, 0, 0))
    process = subprocess.Popen([cluster.binary, "sql", "--cluster", cluster.directory], stdin=slave, stdout=slave, stderr=slave,
                               env={"HOME": str(home), "TERM": "xterm"}, start_new_session=True,
                               preexec_fn=lambda: fcntl.ioctl(0, termios.TIOCSCTTY, 0))
    try:
        terminal = Terminal(master)
        terminal.type("", "shardcount> ")
        yield terminal
        terminal.type("\\q\r")
        eventually(lambda: process.poll() is not None, "the shell to leave")
        assert process.returncode == 0
    finally:
        process.kill()
        process.wait()
        os.close(master)
        os.close(slave)


@pytest.fixture(scope="module", autouse=True)
def table(cluster):
    cluster.ask("CREATE TABLE many (n INT, subscriber_id INT NOT NULL)")
    cluster.deliver("many", "n,subscriber_id\n" + "".join(f"{n},{2 * n}\n" for n in range(20_000)))


def test_a_statement_of_several_lines_is_recalled_and_edited_in_a_later_shell(cluster, tmp_path):
    with shell(cluster, tmp_path) as terminal:
        terminal.enter("SELECT count(*) FROM many\rWHERE n * 3 < 900;", " 300\n")
    with shell(cluster, tmp_path) as terminal:
        terminal.enter(UP + UP + LEFT + "0", " 3000\n")
    assert (tmp_path / ".shardcount_history").stat().st_mode & 0o077 == 0


def test_keywords_tables_and_columns_are_completed(cluster, tmp_path):
    with shell(cluster, tmp_path) as terminal:
        terminal.enter("SEL\t max(subs\t) fr\t m\t;", " 39998\n")
        terminal.enter("CREATE TABLE newcomer (a INT, b DATE);", "snapshot")
        terminal.enter("\\d new\t", "nullable", "date")
        terminal.enter("\\d", " many\n newcomer\n")


def test_an_error_points_at_its_place(cluster, tmp_path):
    with shell(cluster, tmp_path) as terminal:
        terminal.enter("SELECT 1,\r  'é', max(k) FROM many;", "there is no column k\nLINE 2:   'é', max(k) FROM many\n" + " " * 19 + "^\n")


def test_a_long_query_shows_progress_and_can_be_stopped(cluster, tmp_path):
    with shell(cluster, tmp_path) as terminal:
        for _ in range(2):
            terminal.type(ENDLESS + ";\r", "running for")
            terminal.type(CTRL_C, "stopped", "shardcount> ")
        terminal.type("SELECT nothing", "nothing")
        terminal.type(CTRL_C, "shardcount> ")
        terminal.enter("SELECT 6 * 7;", " 42\n")
