"""Syslog as real senders write it."""
import logging.handlers
import socket

import pytest

from cluster import connect
from listening import PORT, Listener, heard


def finish(sender):
    """Returns once the listener has read all that was sent."""
    sender.shutdown(socket.SHUT_WR)
    assert sender.recv(1) == b""


def test_pythons_own_handler_over_tcp(cluster):
    listener = Listener(cluster, "syslog_tcp")
    handler = logging.handlers.SysLogHandler((listener.host, PORT), socktype=socket.SOCK_STREAM)
    for n in range(5):
        handler.emit(logging.makeLogRecord({"msg": f"job {n} failed", "levelname": "ERROR"}))
    finish(handler.socket)
    handler.close()
    assert listener.answer("SELECT count(*), max(message) FROM t") == [[5, "job 4 failed"]]


@pytest.mark.parametrize("end", [pytest.param(b"\n", id="control"), pytest.param(b"\0", id="nul")])
def test_many_messages_on_one_connection(cluster, end):
    listener = Listener(cluster, "syslog_tcp")
    with connect(listener.address) as sender:
        sender.sendall(b"".join(b"<11>Jan  6 08:00:00 sw1 app: line %d" % n + end for n in range(2000)))
        finish(sender)
    assert listener.answer("SELECT count(*) FROM t") == [[2000]]


@pytest.mark.parametrize("text, app, message", [
    pytest.param("dhcpd[71]: lease was renewed", "dhcpd", "lease was renewed", id="control"),
    pytest.param("dhcpd[71] lease was renewed", "dhcpd", "lease was renewed", id="no_colon"),
    pytest.param("%PORT-3-DOWN:Interface 3 is down", "%PORT-3-DOWN", "Interface 3 is down", id="no_space"),
    pytest.param("AUDIT: sshd[3]: root logged in", "AUDIT", "sshd[3]: root logged in", id="nor_a_zone"),
])
def test_a_tag_is_no_host(cluster, text, app, message):
    sql = "SELECT max(host), max(app), max(message) FROM t"
    assert heard(cluster, "syslog_udp", sql, f"<30>Jan  6 08:00:00 {text}".encode()) == [[None, app, message]]


@pytest.mark.parametrize("header", [
    pytest.param("Jan  6 08:00:00 sw1 rpd[12]:", id="control"),
    pytest.param("Jan  6 08:00:00.250 sw1 rpd[12]:", id="milliseconds"),
    pytest.param("2027 Jan  6 08:00:00 sw1 %PORT-5-UP:", id="nx_os"),
    pytest.param("417: sw1: *Jan  6 08:00:00.250: %PORT-5-UP:", id="ios"),
    pytest.param("Jan 16 08:00:00  sw1 rpd[12]:", id="junos_with_two_spaces"),
])
def test_the_host_of_a_switch(cluster, header):
    assert heard(cluster, "syslog_udp", "SELECT max(host) FROM t", f"<189>{header} port 3 is up".encode()) == [["sw1"]]


@pytest.mark.parametrize("header", [
    pytest.param("2027-01-06T08:00:00Z fw1 : %ASA-6-100001:", id="control"),
    pytest.param("2027-01-06T08:00:00Z: %ASA-6-100001:", id="asa_without_a_name"),
    pytest.param("Jan  6 2027 16:00:00+08:00 sw1 %%01PORT/4/UP(l)[12]:", id="huawei"),
])
def test_a_time_that_names_its_zone_is_kept(cluster, header):
    assert heard(cluster, "syslog_udp", "SELECT max(ts) FROM t", f"<189>{header} port 3 is up".encode()) == [["2027-01-06T08:00:00Z"]]


def test_a_message_without_a_priority_is_stored(cluster):
    sql = "SELECT max(facility), max(severity), max(host), max(message) FROM t"
    assert heard(cluster, "syslog_udp", sql, b"Jan  6 08:00:00 sw1 su: up") == [["user", "notice", "sw1", "up"]]
