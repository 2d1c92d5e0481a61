-- Larchmont Fiber's two logs, laid out for Shardcount.
--
-- The families of one row live on different peers. Columns of one family meet without network traffic, so those
-- that analysts group and filter by together share one. Who a subscriber is (subscriber_id, src_ip) is kept apart
-- from whom they talked to (dst_ip, dst_asn).

CREATE TABLE traffic (
    ts            TIMESTAMP NOT NULL, -- when the flow ended
    switch_id     INT       NOT NULL,
    region        VARCHAR   NOT NULL,
    port          SMALLINT  NOT NULL,
    vlan          SMALLINT  NOT NULL,
    subscriber_id INT       NOT NULL,
    src_ip        VARCHAR   NOT NULL,
    src_port      INT       NOT NULL,
    dst_ip        VARCHAR   NOT NULL,
    dst_port      INT       NOT NULL,
    dst_asn       INT       NOT NULL,
    protocol      VARCHAR   NOT NULL,
    app           VARCHAR   NOT NULL,
    direction     VARCHAR   NOT NULL,
    bytes         BIGINT    NOT NULL,
    packets       BIGINT    NOT NULL,
    drops         INT       NOT NULL,
    duration_ms   INT       NOT NULL,
    rtt_us        INT,                -- only tcp has one
    FAMILY service (subscriber_id, switch_id, region, port, app, direction, dst_port, bytes, drops, rtt_us),
    FAMILY far_end (dst_ip, dst_asn, protocol, packets),
    FAMILY near_end (ts, src_ip, src_port, vlan, duration_ms),
    INDEX (switch_id)
);

CREATE TABLE errors (
    ts            TIMESTAMP NOT NULL,
    switch_id     INT       NOT NULL,
    region        VARCHAR   NOT NULL,
    port          SMALLINT  NOT NULL,
    subscriber_id INT,                -- none when the switch itself is at fault
    severity      VARCHAR   NOT NULL,
    code          VARCHAR   NOT NULL,
    occurrences   INT       NOT NULL,
    rx_power_dbm  DECIMAL(5, 2),      -- only optical faults have one
    firmware      VARCHAR   NOT NULL,
    message       VARCHAR   NOT NULL,
    FAMILY fault (ts, switch_id, port, severity, code, occurrences),
    FAMILY report (region, message),
    FAMILY equipment (subscriber_id, firmware, rx_power_dbm),
    INDEX (switch_id)
);

-- Rollups, for the dashboards only: none of them can serve an adhoc or a heavy query of queries.sql.
-- Errors by switch, port and code have about as many keys as rows, so they get none.
-- Those with few keys go by minute, which leaves few rows at the edges of a window.

CREATE ROLLUP traffic_totals AS
SELECT date_trunc('minute', ts), count(*), sum(bytes), sum(packets), avg(duration_ms) FROM traffic GROUP BY 1;

CREATE ROLLUP traffic_by_app AS
SELECT date_trunc('hour', ts), region, app, direction, sum(bytes) FROM traffic GROUP BY 1, 2, 3, 4;

CREATE ROLLUP traffic_by_switch AS
SELECT date_trunc('hour', ts), switch_id, sum(bytes) FROM traffic GROUP BY 1, 2;

CREATE ROLLUP traffic_rtt AS
SELECT date_trunc('hour', ts), region, approx_quantile(rtt_us, 0.5) FROM traffic GROUP BY 1, 2;

CREATE ROLLUP traffic_durations AS
SELECT date_trunc('minute', ts), width_bucket(duration_ms, 0, 60000, 30), count(*) FROM traffic GROUP BY 1, 2;

CREATE ROLLUP errors_by_severity AS
SELECT date_trunc('minute', ts), severity, count(*), sum(occurrences) FROM errors GROUP BY 1, 2;
