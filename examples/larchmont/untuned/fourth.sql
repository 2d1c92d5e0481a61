-- Thirty questions of a flow analyst, for tools/row_cost.py. journal/cliffs.md says what each set has shown.

-- resolvers 1 adhoc
SELECT region, count(DISTINCT dst_ip) FROM traffic WHERE ts >= :from AND ts < :to AND dst_port = 53 GROUP BY 1 ORDER BY 1;

-- hosts_by_vlan 1 adhoc
SELECT vlan, count(DISTINCT src_ip) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- network_hoppers 1 adhoc
SELECT subscriber_id, count(DISTINCT dst_asn) AS n, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 HAVING count(DISTINCT dst_asn) > 3000 ORDER BY 1;

-- ssh_targets 1 adhoc
SELECT dst_ip, count(DISTINCT subscriber_id) AS n FROM traffic WHERE ts >= :from AND ts < :to AND app IN ('ssh', 'vpn') GROUP BY 1 ORDER BY n DESC LIMIT 15;

-- quarter_hours 1 adhoc
SELECT time_bucket(INTERVAL '15 minutes', ts), count(DISTINCT subscriber_id) FROM traffic WHERE ts >= :from AND ts < :to AND app = 'gaming' GROUP BY 1 ORDER BY 1;

-- eighths 1 adhoc
SELECT network(set_masklen(dst_ip::inet, 8)) AS block, sum(bytes) AS n FROM traffic WHERE ts >= :from AND ts < :to AND strpos(dst_ip, '.') > 0 GROUP BY 1 ORDER BY n DESC LIMIT 10;
-- duckdb: network(set_masklen(dst_ip::inet, 8)) => split_part(dst_ip, '.', 1) || '.0.0.0/8'
-- clickhouse: network(set_masklen(dst_ip::inet, 8)) => bitShiftRight(IPv4StringToNumOrDefault(dst_ip), 24)
-- clickhouse: strpos => position

-- family_of_apps 1 adhoc
SELECT app, count(*) FILTER (WHERE family(dst_ip::inet) = 6), count(*) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;
-- duckdb: family(dst_ip::inet) = 6 => dst_ip LIKE '%:%'
-- clickhouse: family(dst_ip::inet) = 6 => dst_ip LIKE '%:%'

-- ipv6_blocks 1 adhoc
SELECT split_part(dst_ip, ':', 1) AS block, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to AND dst_ip LIKE '%:%' GROUP BY 1 ORDER BY n DESC LIMIT 10;
-- clickhouse: split_part(dst_ip, ':', 1) => splitByChar(':', dst_ip)[1]

-- broadcasts 1 adhoc
SELECT app, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND (dst_ip LIKE '%.255' OR dst_ip LIKE '%.0') GROUP BY 1 ORDER BY 1;

-- documentation_range 1 adhoc
SELECT direction, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to AND starts_with(src_ip, '2001:db8:2') GROUP BY 1 ORDER BY 1;
-- clickhouse: starts_with => startsWith

-- anonymised 1 adhoc
SELECT regexp_replace(src_ip, '[0-9a-f]+$', 'x') AS who, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 10;
-- clickhouse: regexp_replace => replaceRegexpOne

-- logins 1 adhoc
SELECT switch_id, count(*) AS n FROM errors WHERE ts >= :from AND ts < :to AND message ILIKE '%login%' GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- counters 1 adhoc
SELECT count(*), max(occurrences) FROM errors WHERE ts >= :from AND ts < :to AND message ~ 'counter is now [0-9]{5}';
-- duckdb: message ~ 'counter is now [0-9]{5}' => regexp_matches(message, 'counter is now [0-9]{5}')
-- clickhouse: message ~ 'counter is now [0-9]{5}' => match(message, 'counter is now [0-9]{5}')

-- fading 1 adhoc
SELECT firmware, round(avg(rx_power_dbm), 2), min(rx_power_dbm), count(*) FROM errors WHERE ts >= :from AND ts < :to AND rx_power_dbm IS NOT NULL GROUP BY 1 ORDER BY 1;

-- acknowledgements 1 adhoc
SELECT direction, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND protocol = 'tcp' AND bytes <= 66 * packets GROUP BY 1 ORDER BY 1;

-- throughput 1 adhoc
SELECT region, avg(bytes * 8 / duration_ms) FROM traffic WHERE ts >= :from AND ts < :to AND duration_ms > 5000 AND app = 'video' GROUP BY 1 ORDER BY 1;
-- duckdb: 8 / duration_ms => 8 // duration_ms

-- packet_means 1 adhoc
SELECT dst_port, sum(bytes) / sum(packets), count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- mail_or_relay 1 adhoc
SELECT subscriber_id, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to AND (dst_port IN (25, 465, 587) OR src_port < 1100) GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- quic_share 1 adhoc
SELECT date_trunc('hour', ts), sum(CASE WHEN protocol = 'udp' AND dst_port = 443 THEN bytes END), sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- mice_and_elephants 1 adhoc
SELECT CASE WHEN bytes < 1000 THEN 'mouse' WHEN bytes < 1000000 THEN 'dog' ELSE 'elephant' END AS kind, count(*), sum(packets) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- labels_of_apps 1 adhoc
SELECT region || '-' || app AS place, sum(bytes) AS n FROM traffic WHERE ts >= :from AND ts < :to AND drops > 0 GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- last_seen 1 adhoc
SELECT src_ip, max(ts) AS t FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY t LIMIT 20;

-- rtt_bands 1 adhoc
SELECT rtt_us / 10000 * 10 AS band, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND rtt_us IS NOT NULL GROUP BY 1 ORDER BY 1;
-- duckdb: rtt_us / 10000 => rtt_us // 10000
-- clickhouse: rtt_us / 10000 => intDiv(rtt_us, 10000)

-- tail_of_networks 1 adhoc
SELECT dst_asn, quantile_disc(rtt_us, 0.95), count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to AND app = 'gaming' GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- usage_percentiles 1 adhoc
SELECT quantile_disc(total, 0.5), quantile_disc(total, 0.99) FROM (SELECT subscriber_id, sum(bytes) AS total FROM traffic WHERE ts >= :from AND ts < :to AND direction = 'down' GROUP BY 1) AS s;

-- busiest_minutes 1 adhoc
SELECT switch_id, max(total) AS peak FROM (SELECT switch_id, date_trunc('minute', ts) AS t, sum(bytes) AS total FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2) AS s GROUP BY 1 ORDER BY peak DESC LIMIT 10;

-- pairs_of_networks 1 adhoc
SELECT subscriber_id, dst_asn, sum(bytes) AS n FROM traffic WHERE ts >= :from AND ts < :to AND app <> 'dns' GROUP BY 1, 2 ORDER BY n DESC LIMIT 20;

-- without_giants 1 adhoc
SELECT app, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to AND dst_asn NOT IN (SELECT dst_asn FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY count(*) DESC LIMIT 50) GROUP BY 1 ORDER BY 1;

-- slowest_of_apps 1 adhoc
SELECT app, arg_max(dst_ip, duration_ms), max(duration_ms) FROM traffic WHERE ts >= :from AND ts < :to AND dst_port = 443 GROUP BY 1 ORDER BY 1 LIMIT 50;
-- clickhouse: arg_max => argMax

-- spread_of_sizes 1 adhoc
SELECT protocol, direction, avg(bytes), stddev(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY 1, 2;
-- clickhouse: stddev( => stddevSamp(
