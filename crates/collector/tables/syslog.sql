-- What a syslog listener fills. Columns may be left out, and NULL ones added.
-- Who sent a message, and what it says, live on different peers.

CREATE TABLE IF NOT EXISTS syslog (
    ts       TIMESTAMP NOT NULL, -- the message's own time if it names a zone, or else when it arrived
    sender   VARCHAR   NOT NULL, -- the address that it came from, or the peer's host for loopback
    host     VARCHAR,            -- the name that it gives
    facility VARCHAR   NOT NULL,
    severity VARCHAR   NOT NULL, -- emerg, alert, crit, err, warning, notice, info or debug
    app      VARCHAR,
    pid      VARCHAR,
    msgid    VARCHAR,
    data     VARCHAR,            -- structured data, such as [origin ip="192.0.2.1"]
    message  VARCHAR   NOT NULL,
    FAMILY kind (ts, facility, severity, app, msgid),
    FAMILY origin (sender, host, pid),
    FAMILY content (data, message)
);

CREATE ROLLUP IF NOT EXISTS syslog_by_app AS
SELECT date_trunc('hour', ts), facility, severity, app, count(*) FROM syslog GROUP BY 1, 2, 3, 4;

CREATE ROLLUP IF NOT EXISTS syslog_by_host AS
SELECT date_trunc('hour', ts), host, severity, count(*) FROM syslog GROUP BY 1, 2, 3;
