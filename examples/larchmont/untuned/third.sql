-- Thirty questions of a flow analyst, for tools/row_cost.py. journal/cliffs.md says what each set has shown.

-- networks_by_region 1 adhoc
SELECT region, count(DISTINCT dst_asn), count(*) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- far_ends_by_hour 1 adhoc
SELECT date_trunc('hour', ts), count(DISTINCT dst_ip) FROM traffic WHERE ts >= :from AND ts < :to AND direction = 'up' GROUP BY 1 ORDER BY 1;

-- peer_to_peer 1 adhoc
SELECT subscriber_id, count(DISTINCT dst_ip) AS n FROM traffic WHERE ts >= :from AND ts < :to AND app = 'p2p' GROUP BY 1 ORDER BY n DESC LIMIT 25;

-- source_ports 1 adhoc
SELECT vlan, count(DISTINCT src_port) AS n FROM traffic WHERE ts >= :from AND ts < :to AND protocol = 'udp' GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- spread_of_networks 1 adhoc
SELECT dst_asn, count(DISTINCT dst_ip) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- ipv6_by_hour 1 adhoc
SELECT date_trunc('hour', ts), family(src_ip::inet), count(*) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY 1, 2;
-- duckdb: family(src_ip::inet) => CASE WHEN src_ip LIKE '%:%' THEN 6 ELSE 4 END
-- clickhouse: family(src_ip::inet) => CASE WHEN src_ip LIKE '%:%' THEN 6 ELSE 4 END

-- source_prefixes 1 adhoc
SELECT host(network(set_masklen(src_ip::inet, 24))) AS prefix, sum(duration_ms) AS n FROM traffic WHERE ts >= :from AND ts < :to AND src_ip LIKE '100.%' GROUP BY 1 ORDER BY n DESC LIMIT 20;
-- duckdb: host(network(set_masklen(src_ip::inet, 24))) => rtrim(src_ip, '0123456789') || '0'
-- clickhouse: host(network(set_masklen(src_ip::inet, 24))) => bitAnd(IPv4StringToNumOrDefault(src_ip), 4294967040)

-- blocks_of_video 1 adhoc
SELECT split_part(dst_ip, '.', 1) || '.' || split_part(dst_ip, '.', 2) AS block, sum(bytes) AS n FROM traffic WHERE ts >= :from AND ts < :to AND app = 'video' GROUP BY 1 ORDER BY n DESC LIMIT 20;
-- clickhouse: split_part(dst_ip, '.', 1) || '.' || split_part(dst_ip, '.', 2) => splitByChar('.', dst_ip)[1] || '.' || splitByChar('.', dst_ip)[2]

-- multicast 1 adhoc
SELECT protocol, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND (dst_ip LIKE '22_.%' OR dst_ip LIKE 'ff%') GROUP BY 1 ORDER BY 1;

-- address_lengths 1 adhoc
SELECT length(dst_ip), count(*) FROM traffic WHERE ts >= :from AND ts < :to AND dst_port = 443 GROUP BY 1 ORDER BY 1;

-- cleared 1 adhoc
SELECT severity, count(*) FROM errors WHERE ts >= :from AND ts < :to AND lower(message) LIKE 'alarm%cleared%' GROUP BY 1 ORDER BY 1;

-- first_words 1 adhoc
SELECT split_part(message, ' ', 1) AS word, count(*) AS n FROM errors WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 5;
-- clickhouse: split_part(message, ' ', 1) => splitByChar(' ', message)[1]

-- outage_seconds 1 adhoc
SELECT code, avg(substring(message FROM 'after ([0-9]+) s')::int) FROM errors WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;
-- duckdb: substring(message FROM 'after ([0-9]+) s') => nullif(regexp_extract(message, 'after ([0-9]+) s', 1), '')
-- clickhouse: substring(message FROM 'after ([0-9]+) s')::int => toInt32OrNull(extract(message, 'after ([0-9]+) s'))

-- affected 1 adhoc
SELECT firmware, count(DISTINCT subscriber_id), count(DISTINCT switch_id) FROM errors WHERE ts >= :from AND ts < :to AND severity <> 'info' GROUP BY 1 ORDER BY 1;

-- packet_rates 1 adhoc
SELECT protocol, max(packets * 1000 / duration_ms) FROM traffic WHERE ts >= :from AND ts < :to AND duration_ms >= 1000 GROUP BY 1 ORDER BY 1;
-- duckdb: 1000 / duration_ms => 1000 // duration_ms

-- jumbo 1 adhoc
SELECT app, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND bytes > 1400 * packets GROUP BY 1 ORDER BY 1;

-- suspects 1 adhoc
SELECT region, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND (protocol = 'icmp' OR dst_port IN (22, 23, 3389) OR duration_ms > 600000) GROUP BY 1 ORDER BY 1;

-- slow_share 1 adhoc
SELECT switch_id, avg(CASE WHEN rtt_us > 100000 THEN 1.0 ELSE 0 END) AS share FROM traffic WHERE ts >= :from AND ts < :to AND protocol = 'tcp' GROUP BY 1 ORDER BY share DESC LIMIT 10;

-- ports_of_switches 1 adhoc
SELECT switch_id::varchar || ':' || port::varchar AS place, sum(drops) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- asymmetry 1 adhoc
SELECT subscriber_id, sum(CASE WHEN direction = 'up' THEN bytes ELSE -bytes END) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- minutes_by_protocol 1 adhoc
SELECT date_trunc('minute', ts), protocol, sum(packets) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY 1, 2;

-- magnitudes 1 adhoc
SELECT direction, length(bytes::varchar) AS digits, count(*) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY 1, 2;

-- jitter 1 adhoc
SELECT region, stddev_pop(rtt_us), min(rtt_us), max(rtt_us) FROM traffic WHERE ts >= :from AND ts < :to AND app IN ('voip', 'meetings', 'gaming') GROUP BY 1 ORDER BY 1;

-- median_size 1 adhoc
SELECT protocol, quantile_disc(bytes, 0.5) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- newcomers 1 adhoc
SELECT date_trunc('hour', t), count(*) FROM (SELECT dst_asn, min(ts) AS t FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1) AS s GROUP BY 1 ORDER BY 1;

-- best_of_regions 1 adhoc
SELECT region, dst_asn, n FROM (SELECT region, dst_asn, sum(bytes) AS n, rank() OVER (PARTITION BY region ORDER BY sum(bytes) DESC) AS place FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2) AS s WHERE place <= 3 ORDER BY 1, 3;

-- top_ports 1 adhoc
SELECT dst_port, protocol, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY n DESC LIMIT 20;

-- long_lived 1 adhoc
SELECT src_ip, dst_ip, max(duration_ms) AS n FROM traffic WHERE ts >= :from AND ts < :to AND duration_ms > 300000 GROUP BY 1, 2 ORDER BY n DESC LIMIT 20;

-- traffic_of_the_faulty 1 adhoc
SELECT app, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to AND subscriber_id IN (SELECT subscriber_id FROM errors WHERE severity = 'critical') GROUP BY 1 ORDER BY 1;

-- by_night 1 adhoc
SELECT upper(app), coalesce(avg(rtt_us), 0) FROM traffic WHERE ts >= :from AND ts < :to AND extract(hour FROM ts) BETWEEN 1 AND 5 GROUP BY 1 ORDER BY 1;
