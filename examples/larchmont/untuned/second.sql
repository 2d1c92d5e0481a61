-- Thirty questions of a flow analyst, for tools/row_cost.py. journal/cliffs.md says what each set has shown.

-- wide_scanners 1 adhoc
SELECT count(*) FROM (SELECT src_ip FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 HAVING count(DISTINCT dst_ip) > 5000) AS s;

-- sources_by_region 1 adhoc
SELECT region, count(DISTINCT src_ip) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- pairs 1 adhoc
SELECT count(DISTINCT src_ip || '>' || dst_ip) FROM traffic WHERE ts >= :from AND ts < :to AND app = 'dns';

-- distinct_prefixes 1 adhoc
SELECT count(DISTINCT network(set_masklen(dst_ip::inet, 16))) FROM traffic WHERE ts >= :from AND ts < :to AND family(dst_ip::inet) = 4;
-- duckdb: network(set_masklen(dst_ip::inet, 16)) => split_part(dst_ip, '.', 1) || '.' || split_part(dst_ip, '.', 2)
-- duckdb: family(dst_ip::inet) = 4 => dst_ip NOT LIKE '%:%'

-- ports_in_use 1 adhoc
SELECT protocol, count(DISTINCT dst_port) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- apps_of_subscribers 1 adhoc
SELECT n, count(*) FROM (SELECT subscriber_id, count(DISTINCT app) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1) AS s GROUP BY 1 ORDER BY 1;

-- far_side 1 adhoc
SELECT CASE WHEN direction = 'up' THEN dst_ip ELSE src_ip END AS receiver, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- land 1 adhoc
SELECT count(*) FROM traffic WHERE ts >= :from AND ts < :to AND src_ip = dst_ip;

-- lowest_address 1 adhoc
SELECT region, min(src_ip), max(src_ip) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- address_range 1 adhoc
SELECT count(*), sum(packets) FROM traffic WHERE ts >= :from AND ts < :to AND dst_ip::inet BETWEEN '64.0.0.0' AND '95.255.255.255';
-- duckdb: dst_ip::inet BETWEEN '64.0.0.0' AND '95.255.255.255' => TRY_CAST(split_part(dst_ip, '.', 1) AS INT) BETWEEN 64 AND 95

-- not_these 1 adhoc
SELECT app, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND dst_ip <> '8.8.8.8' AND protocol <> 'icmp' GROUP BY 1 ORDER BY 1;

-- classes 1 adhoc
SELECT CASE WHEN dst_port IN (80, 443, 8080) THEN 'web' WHEN dst_port = 53 THEN 'dns' WHEN dst_port < 1024 THEN 'system' ELSE 'other' END AS class, protocol, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY 1, 2;

-- loss_rate 1 adhoc
SELECT switch_id, round(100.0 * sum(drops) / sum(packets), 4) AS rate FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY rate DESC LIMIT 10;

-- mean_rate 1 adhoc
SELECT app, round(avg(bytes * 8.0 / nullif(duration_ms, 0)), 1) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- size_histogram 1 adhoc
SELECT bytes / packets / 100 AS size, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND packets > 0 GROUP BY 1 ORDER BY 1;
-- duckdb: bytes / packets / 100 => bytes // packets // 100

-- begun_by_hour 1 adhoc
SELECT date_trunc('hour', ts - duration_ms * INTERVAL '1 millisecond') AS hour, count(*) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- week_heat 1 adhoc
SELECT extract(dow FROM ts) AS day, extract(hour FROM ts) AS hour, app, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- up_and_down 1 adhoc
SELECT subscriber_id, sum(bytes) FILTER (WHERE direction = 'up') AS up, sum(bytes) FILTER (WHERE direction = 'down') AS down FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY down DESC NULLS LAST LIMIT 20;

-- rtt_by_network 1 adhoc
SELECT dst_asn, avg(rtt_us) AS rtt FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 HAVING count(rtt_us) > 1000 ORDER BY rtt DESC LIMIT 20;

-- correlation 1 adhoc
SELECT app, corr(bytes, duration_ms) FROM traffic WHERE ts >= :from AND ts < :to AND app IN ('video', 'web') GROUP BY 1 ORDER BY 1;

-- favourite_app 1 adhoc
SELECT region, mode() WITHIN GROUP (ORDER BY app) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- largest_flow 1 adhoc
SELECT app, arg_max(subscriber_id, bytes), max(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1 LIMIT 50;

-- amplifiers 1 adhoc
SELECT dst_ip, sum(bytes) AS n FROM traffic WHERE ts >= :from AND ts < :to AND protocol = 'udp' AND dst_port IN (53, 123, 1900, 11211) AND bytes > 500 GROUP BY 1 ORDER BY n DESC LIMIT 10;

-- five_tuples 1 adhoc
SELECT src_ip, dst_ip, dst_port, protocol, count(*) AS n FROM traffic WHERE ts >= :from AND ts < :to AND app = 'ssh' GROUP BY 1, 2, 3, 4 ORDER BY n DESC LIMIT 10;

-- rolled 1 adhoc
SELECT region, app, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to AND dst_port = 443 GROUP BY ROLLUP (region, app) ORDER BY 1, 2;

-- p99_by_switch 1 adhoc
SELECT switch_id, quantile_disc(duration_ms, 0.99) AS p FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY p DESC LIMIT 10;

-- firmware_major 1 adhoc
SELECT split_part(firmware, '.', 1), severity, count(*) FROM errors WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY 1, 2;

-- two_words 1 adhoc
SELECT code, count(*) FROM errors WHERE ts >= :from AND ts < :to AND message LIKE '%port%frames%' GROUP BY 1 ORDER BY 1;

-- either_pattern 1 adhoc
SELECT count(*) FROM errors WHERE ts >= :from AND ts < :to AND message ~* '(timeout|rejected|overflow)';
-- duckdb: message ~* '(timeout|rejected|overflow)' => regexp_matches(message, '(timeout|rejected|overflow)', 'i')

-- times_as_text 1 adhoc
SELECT date_trunc('hour', (ts::varchar)::timestamp), count(*) FROM errors WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;
