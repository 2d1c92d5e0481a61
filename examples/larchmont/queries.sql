-- What Larchmont's analysts ask, and what `shardcount bench` runs.
--
-- The line above each query gives its name, its share of the mix in percent, and its class. A `dashboard` query may
-- be served by a rollup; `adhoc` and `heavy` ones stand for questions that nobody planned for.
-- Words that start with a colon are parameters, drawn anew for every run of the query.

-- totals 8 dashboard
SELECT count(*), sum(bytes), sum(packets), avg(duration_ms) FROM traffic WHERE ts >= :from AND ts < :to;

-- bytes_by_hour 10 dashboard
SELECT date_trunc('hour', ts) AS hour, sum(bytes) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- apps_in_region 8 dashboard
SELECT app, direction, sum(bytes) AS total FROM traffic
WHERE ts >= :from AND ts < :to AND region = :region GROUP BY 1, 2 ORDER BY total DESC;

-- one_switch 8 adhoc
SELECT port, count(*), sum(bytes), sum(drops) FROM traffic
WHERE ts >= :from AND ts < :to AND switch_id = :switch GROUP BY 1 ORDER BY 1;

-- busiest_switches 6 dashboard
SELECT switch_id, sum(bytes) AS total FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY total DESC LIMIT 20;

-- rtt_percentiles 7 dashboard
SELECT region, approx_quantile(rtt_us, 0.5), approx_quantile(rtt_us, 0.99) FROM traffic
WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- duration_histogram 6 dashboard
SELECT width_bucket(duration_ms, 0, 60000, 30) AS bucket, count(*) FROM traffic
WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- errors_by_day 7 dashboard
SELECT date_trunc('day', ts) AS day, severity, count(*), sum(occurrences) FROM errors
WHERE ts >= :from AND ts < :to GROUP BY 1, 2 ORDER BY 1, 2;

-- worst_ports 5 dashboard
SELECT switch_id, port, sum(occurrences) AS n FROM errors
WHERE ts >= :from AND ts < :to AND code = :code GROUP BY 1, 2 ORDER BY n DESC LIMIT 25;

-- weak_optics 3 adhoc
SELECT firmware, avg(rx_power_dbm), min(rx_power_dbm), count(*) FILTER (WHERE rx_power_dbm < -27) FROM errors
WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- message_search 3 adhoc
SELECT region, count(*) FROM errors WHERE ts >= :from AND ts < :to AND message LIKE :pattern GROUP BY 1 ORDER BY 1;

-- top_subscribers 5 heavy
SELECT subscriber_id, sum(bytes) AS total FROM traffic
WHERE ts >= :from AND ts < :to AND direction = 'up' GROUP BY 1 ORDER BY total DESC LIMIT 100;

-- top_networks 4 heavy
SELECT dst_asn, sum(bytes) AS total FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY total DESC LIMIT 20;

-- top_destinations 2 heavy
SELECT dst_ip, sum(packets) AS total FROM traffic
WHERE ts >= :from AND ts < :to AND protocol = 'udp' GROUP BY 1 ORDER BY total DESC LIMIT 20;

-- one_subscriber 5 adhoc
SELECT app, count(*), sum(bytes), avg(rtt_us) FROM traffic
WHERE ts >= :from AND ts < :to AND subscriber_id = :subscriber GROUP BY 1 ORDER BY 1;

-- slow_flows 5 adhoc
SELECT region, count(*), sum(bytes), avg(drops) FROM traffic
WHERE ts >= :from AND ts < :to AND dst_port = :port AND rtt_us > :rtt AND bytes > 100000 GROUP BY 1 ORDER BY 1;

-- loss_to_network 3 adhoc
SELECT date_trunc('hour', ts) AS hour, sum(drops)::DOUBLE / sum(packets) FROM traffic
WHERE ts >= :from AND ts < :to AND dst_asn = :asn GROUP BY 1 ORDER BY 1;

-- subscribers_by_app 3 heavy
SELECT app, approx_count_distinct(subscriber_id) FROM traffic WHERE ts >= :from AND ts < :to GROUP BY 1 ORDER BY 1;

-- exact_p95 2 heavy
SELECT quantile_disc(rtt_us, 0.95) FROM traffic WHERE ts >= :from AND ts < :to AND app = :app;
