-- Questions for which the families of schema.sql were not tuned: what `shardcount bench --mix unforeseen` runs.
--
-- The format and the parameters are those of queries.sql. There are two more parameters: :subnet, a /16 of
-- subscribers' addresses, and :address, one far end.
--
-- The two bills pass over the busiest twentieth of the period's intervals, and take the next. A percentile of the sums
-- would leave out the idle intervals, which have no row, and so overcharge.

-- packets_by_app 8 adhoc
SELECT app, sum(bytes), sum(packets), avg(duration_ms) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- udp_by_vlan 8 adhoc
SELECT vlan, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to AND protocol = 'udp' GROUP BY 1 ORDER BY 1;

-- subnet_apps 10 adhoc
SELECT app, count(*), sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to AND src_ip << :subnet GROUP BY 1 ORDER BY 1;

-- who_reached 10 adhoc
SELECT subscriber_id, sum(bytes) AS total FROM traffic
WHERE ts >= :from AND ts < :to AND dst_ip = :address GROUP BY 1 ORDER BY total DESC LIMIT 50;

-- subscriber_peers 10 adhoc
SELECT dst_asn, count(*), sum(bytes) AS total FROM traffic
WHERE ts >= :from AND ts < :to AND subscriber_id = :subscriber GROUP BY 1 ORDER BY total DESC LIMIT 20;

-- five_minutes 10 adhoc
SELECT time_bucket(INTERVAL '5 minutes', ts) AS t, direction, sum(bytes) FROM traffic
WHERE ts >= :from AND ts < :to AND app = 'video' GROUP BY 1, 2 ORDER BY 1, 2;

-- small_packets 6 heavy
SELECT region, count(*) FROM traffic WHERE ts >= :from AND ts < :to AND bytes < 100 * packets GROUP BY 1 ORDER BY 1;

-- top_talkers 8 heavy
SELECT src_ip, sum(bytes) AS total FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY total DESC LIMIT 20;

-- top_far_bytes 6 heavy
SELECT dst_ip, sum(bytes) AS total FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY total DESC LIMIT 20;

-- conversations 6 heavy
SELECT src_ip, dst_ip, sum(bytes) AS total FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY total DESC LIMIT 20;

-- active_by_day 4 heavy
SELECT date_trunc('day', ts) AS day, count(DISTINCT subscriber_id) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- distinct_far 3 heavy
SELECT count(DISTINCT dst_ip) FROM traffic WHERE ts >= :from AND ts < :to;

-- scanners 3 heavy
SELECT src_ip, count(DISTINCT dst_ip) AS n FROM traffic
WHERE ts >= :from AND ts < :to AND dst_port = 22 GROUP BY 1 ORDER BY n DESC LIMIT 20;

-- billing_region 2 heavy
SELECT subscriber_id, b AS p95 FROM (
  SELECT subscriber_id, b, row_number() OVER (PARTITION BY subscriber_id ORDER BY b DESC) AS place FROM (
    SELECT subscriber_id, time_bucket(INTERVAL '5 minutes', ts) AS t, sum(bytes) AS b FROM traffic
    WHERE ts >= :from AND ts < :to AND region = :region GROUP BY 1, 2) AS s) AS r
WHERE place = 1 + floor((extract(epoch FROM :to) - extract(epoch FROM :from)) / 300 / 20) ORDER BY p95 DESC LIMIT 100;

-- billing_switch 2 adhoc
SELECT subscriber_id, b AS p95 FROM (
  SELECT subscriber_id, b, row_number() OVER (PARTITION BY subscriber_id ORDER BY b DESC) AS place FROM (
    SELECT subscriber_id, time_bucket(INTERVAL '5 minutes', ts) AS t, sum(bytes) AS b FROM traffic
    WHERE ts >= :from AND ts < :to AND switch_id = :switch GROUP BY 1, 2) AS s) AS r
WHERE place = 1 + floor((extract(epoch FROM :to) - extract(epoch FROM :from)) / 300 / 20) ORDER BY p95 DESC LIMIT 100;

-- top_networks_hourly 4 heavy
SELECT date_trunc('hour', ts) AS hour, dst_asn, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to AND dst_asn IN (
  SELECT dst_asn FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY sum(bytes) DESC LIMIT 10) GROUP BY 1, 2 ORDER BY 1, 2;
