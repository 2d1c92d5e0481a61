-- Thirty questions of a flow analyst, for tools/row_cost.py. journal/cliffs.md says what each set has shown.

-- far_ends_by_protocol 1 adhoc
SELECT protocol, count(DISTINCT dst_ip) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- far_ends_by_app 1 adhoc
SELECT app, count(DISTINCT dst_ip) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- fan_out 1 adhoc
SELECT subscriber_id, count(DISTINCT dst_ip) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- fan_in 1 adhoc
SELECT dst_ip, count(DISTINCT src_ip) AS n FROM traffic WHERE ts >= :from AND ts < :to AND dst_port = 53 GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- port_scans 1 adhoc
SELECT src_ip, count(DISTINCT dst_port) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- reach_by_hour 1 adhoc
SELECT date_trunc('hour', ts), count(DISTINCT dst_asn), count(DISTINCT subscriber_id) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- audience_of_networks 1 adhoc
SELECT dst_asn, count(DISTINCT subscriber_id) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- top_prefixes 1 adhoc
SELECT network(set_masklen(dst_ip::inet, 24)) AS prefix, sum(packets) AS n FROM traffic WHERE ts >= :from AND ts < :to AND dst_ip NOT LIKE '%:%' GROUP BY 1 ORDER BY n DESC LIMIT 20;
-- duckdb: network(set_masklen(dst_ip::inet, 24)) => rtrim(dst_ip, '0123456789') || '0/24'
-- clickhouse: network(set_masklen(dst_ip::inet, 24)) => bitAnd(IPv4StringToNumOrDefault(dst_ip), 4294967040)

-- families 1 adhoc
SELECT family(dst_ip::inet), count(*), sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;
-- duckdb: family(dst_ip::inet) => CASE WHEN dst_ip LIKE '%:%' THEN 6 ELSE 4 END
-- clickhouse: family(dst_ip::inet) => CASE WHEN dst_ip LIKE '%:%' THEN 6 ELSE 4 END

-- ipv6_share 1 adhoc
SELECT region, sum(CASE WHEN src_ip LIKE '%:%' THEN 1 ELSE 0 END), count(*) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- first_octets 1 adhoc
SELECT split_part(dst_ip, '.', 1) AS octet, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to AND strpos(dst_ip, '.') > 0 GROUP BY 1 ORDER BY n DESC LIMIT 10;
-- clickhouse: split_part(dst_ip, '.', 1) => splitByChar('.', dst_ip)[1]
-- clickhouse: strpos => position

-- pools 1 adhoc
SELECT network(set_masklen(src_ip::inet, 16)) AS pool, sum(bytes) AS n FROM traffic WHERE ts >= :from AND ts < :to AND family(src_ip::inet) = 4 GROUP BY 1 ORDER BY n DESC LIMIT 10;
-- duckdb: network(set_masklen(src_ip::inet, 16)) => split_part(src_ip, '.', 1) || '.' || split_part(src_ip, '.', 2) || '.0.0/16'
-- duckdb: family(src_ip::inet) = 4 => src_ip NOT LIKE '%:%'
-- clickhouse: network(set_masklen(src_ip::inet, 16)) => bitAnd(IPv4StringToNumOrDefault(src_ip), 4294901760)
-- clickhouse: family(src_ip::inet) = 4 => src_ip NOT LIKE '%:%'

-- gateways 1 adhoc
SELECT dst_asn, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to AND dst_ip LIKE '%.1' GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- private_ranges 1 adhoc
SELECT app, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND dst_ip ~ '^(10|192\.168|172\.(1[6-9]|2[0-9]|3[01]))\.' GROUP BY 1 ORDER BY 1;
-- duckdb: dst_ip ~ '^(10|192\.168|172\.(1[6-9]|2[0-9]|3[01]))\.' => regexp_matches(dst_ip, '^(10|192\.168|172\.(1[6-9]|2[0-9]|3[01]))\.')
-- clickhouse: dst_ip ~ '^(10|192\.168|172\.(1[6-9]|2[0-9]|3[01]))\.' => match(dst_ip, '^(10|192[.]168|172[.](1[6-9]|2[0-9]|3[01]))[.]')

-- timeouts 1 adhoc
SELECT region, count(*) FROM errors WHERE ts >= :from AND ts < :to AND message ILIKE '%TIMEOUT%' GROUP BY 1 ORDER BY 1;

-- templates 1 adhoc
SELECT regexp_replace(message, '[0-9]+', 'N', 'g') AS template, count(*) AS n FROM errors WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 20;
-- clickhouse: regexp_replace(message, '[0-9]+', 'N', 'g') => replaceRegexpAll(message, '[0-9]+', 'N')

-- interfaces 1 adhoc
SELECT substring(message FROM 'ge-0/0/([0-9]+)') AS interface, count(*) AS n FROM errors WHERE ts >= :from AND ts < :to AND message LIKE '%ge-0/0/%' GROUP BY 1 ORDER BY n DESC LIMIT 10;
-- duckdb: substring(message FROM 'ge-0/0/([0-9]+)') => regexp_extract(message, 'ge-0/0/([0-9]+)', 1)
-- clickhouse: substring(message FROM 'ge-0/0/([0-9]+)') => extract(message, 'ge-0/0/([0-9]+)')

-- packet_size 1 adhoc
SELECT app, avg(bytes::double precision / packets) FROM traffic WHERE ts >= :from AND ts < :to AND packets > 0 GROUP BY 1 ORDER BY 1;
-- clickhouse: bytes::double precision => bytes

-- fast_flows 1 adhoc
SELECT region, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND duration_ms > 0 AND bytes * 8 / duration_ms > 1000 GROUP BY 1 ORDER BY 1;
-- duckdb: 8 / duration_ms => 8 // duration_ms
-- clickhouse: bytes * 8 / duration_ms => intDiv(bytes * 8, greatest(duration_ms, 1))

-- lossy 1 adhoc
SELECT switch_id, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to AND drops * 100 > packets GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- either_port 1 adhoc
SELECT protocol, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to AND (src_port = 53 OR dst_port = 53) GROUP BY 1 ORDER BY 1;

-- protocol_mix 1 adhoc
SELECT region, sum(CASE WHEN protocol = 'tcp' THEN bytes ELSE 0 END), sum(CASE WHEN protocol = 'udp' THEN bytes ELSE 0 END) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- services 1 adhoc
SELECT protocol || '/' || dst_port::varchar AS service, sum(bytes) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- sizes 1 adhoc
SELECT floor(log2(bytes::double precision + 1)) AS size, count(*) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;
-- clickhouse: bytes::double precision => bytes

-- minute_of_hour 1 adhoc
SELECT extract(minute FROM ts) AS minute, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- first_and_last 1 adhoc
SELECT subscriber_id, min(ts), max(ts), count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- median_rtt 1 adhoc
SELECT app, percentile_cont(0.5) WITHIN GROUP (ORDER BY rtt_us), stddev(rtt_us) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;
-- clickhouse: percentile_cont(0.5) WITHIN GROUP (ORDER BY rtt_us), stddev( => medianExact(rtt_us), stddevSamp(

-- peak_second 1 adhoc
SELECT date_trunc('second', ts) AS t, sum(bytes) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 5;

-- labelled_hours 1 adhoc
SELECT to_char(ts, 'YYYY-MM-DD HH24:MI')::timestamp AS t, count(*) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;
-- duckdb: to_char(ts, 'YYYY-MM-DD HH24:MI') => strftime(ts, '%Y-%m-%d %H:%M')
-- clickhouse: to_char(ts, 'YYYY-MM-DD HH24:MI')::timestamp => toDateTime(formatDateTime(ts, '%Y-%m-%d %H:%i:00'))

-- beacons 1 adhoc
SELECT count(*) FROM (SELECT src_ip, dst_ip FROM traffic WHERE ts >= :from AND ts < :to AND bytes < 200 GROUP BY 1, 2 HAVING count(*) > 20) AS pairs;
