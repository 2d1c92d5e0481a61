-- What NetFlow, IPFIX and sFlow listeners fill. Columns may be left out, and NULL ones added.
-- A flow's two addresses live on different peers. What an exporter does not say is NULL.

CREATE TABLE IF NOT EXISTS flows (
    ts            TIMESTAMP NOT NULL, -- when the flow ended, or else when it was exported; for sFlow, when it arrived
    exporter      VARCHAR   NOT NULL, -- the address that it came from, or the peer's host for loopback; for sFlow, its agent's
    in_interface  BIGINT,
    out_interface BIGINT,
    vlan          INT,
    protocol      SMALLINT,           -- 6 is TCP, 17 is UDP
    src_ip        VARCHAR,
    src_port      INT,
    src_asn       BIGINT,
    dst_ip        VARCHAR,
    dst_port      INT,
    dst_asn       BIGINT,
    tcp_flags     INT,
    bytes         BIGINT,             -- to be summed: multiplied by sampling; NULL without a rate, and for a running total until its flow ends
    packets       BIGINT,             -- likewise
    sampling      BIGINT    NOT NULL, -- the exporter looked at one packet in so many; 0 if that is not known
    duration_ms   BIGINT,
    direction     VARCHAR,            -- 'ingress' or 'egress': which way it passed the interface that measured it
    tos           SMALLINT,           -- the whole byte, or IPv6's traffic class; tos / 4 is the DSCP
    next_hop      VARCHAR,
    started       TIMESTAMP,
    reported_bytes       BIGINT,      -- as the record has it, whether or not it counts in bytes
    reported_packets     BIGINT,
    reported_as          VARCHAR,     -- 'delta', a running 'total', an ended flow's 'final' total, an 'idle' one's, or a firewall's 'update'
                                      -- A row that corrects a wrapped total has 'wraps' or 'withdrawn'
    reported_out_bytes   BIGINT,      -- what the record says went out, unless that is declared to be the replies
    reported_out_packets BIGINT,
    FAMILY volume (exporter, in_interface, out_interface, protocol, dst_port, bytes, packets, sampling, direction, tos,
                   reported_bytes, reported_packets, reported_as),
    FAMILY near_end (ts, src_ip, src_port, src_asn, vlan, duration_ms, started),
    FAMILY far_end (dst_ip, dst_asn, tcp_flags, next_hop, reported_out_bytes, reported_out_packets)
);

CREATE ROLLUP IF NOT EXISTS flows_by_protocol AS
SELECT date_trunc('hour', ts), protocol, sum(bytes), sum(packets) FROM flows GROUP BY 1, 2;

CREATE ROLLUP IF NOT EXISTS flows_by_interface AS
SELECT date_trunc('hour', ts), exporter, in_interface, sum(bytes), sum(packets) FROM flows GROUP BY 1, 2, 3;

CREATE ROLLUP IF NOT EXISTS flows_by_destination AS
SELECT date_trunc('hour', ts), dst_asn, sum(bytes) FROM flows GROUP BY 1, 2;
