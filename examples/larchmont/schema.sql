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
