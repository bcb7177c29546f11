-- Everyday queries, as people write them, over everyday_schema.sql. everyday.py reads this file.
-- "-- hub" is what a person types on the hub, and "-- plant" is the same job on one historian. "-- on h2" asks only
-- that historian. "-- keep N by K" keeps the N rows of all plants that are highest in column K of the hub's answer,
-- counting from 1. In a plant's text, {driver} is the id in the names of its Ignition tables.

-- name: trend_by_id
-- on h2
-- hub
SELECT historian, ts, value FROM readings WHERE historian = 'h2' AND tag_id = 17 AND ts >= '2027-01-08 12:00Z' ORDER BY ts;
-- plant
SELECT ts, value FROM readings WHERE tag_id = 17 AND ts >= '2027-01-08 12:00Z' ORDER BY ts;

-- name: trend_by_name_one_site
-- on h2
-- hub
SELECT historian, r.ts, r.value FROM readings r JOIN tags t USING (historian)
WHERE t.id = r.tag_id AND historian = 'h2' AND t.name = 'BAY07.MW' AND r.ts >= '2027-01-08 12:00Z' ORDER BY r.ts;
-- plant
SELECT r.ts, r.value FROM readings r JOIN tags t ON t.id = r.tag_id
WHERE t.name = 'BAY07.MW' AND r.ts >= '2027-01-08 12:00Z' ORDER BY r.ts;

-- name: trend_by_name_all_sites
-- hub
SELECT r.historian, r.ts, r.value FROM readings r JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag_id)
WHERE t.name = 'BAY07.MW' AND r.ts >= '2027-01-08 12:00Z' ORDER BY r.ts;
-- plant
SELECT r.ts, r.value FROM readings r JOIN tags t ON t.id = r.tag_id
WHERE t.name = 'BAY07.MW' AND r.ts >= '2027-01-08 12:00Z' ORDER BY r.ts;

-- name: grafana_panel_by_name
-- hub
SELECT r.historian, t.name, floor(extract(epoch FROM r.ts) / 300) * 300 AS time, avg(r.value)
FROM readings r JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag_id)
WHERE t.name IN ('BAY01.OIL_TEMP', 'BAY02.OIL_TEMP') AND r.ts BETWEEN '2027-01-09T06:00:00Z' AND '2027-01-09T12:00:00Z'
GROUP BY 1, 2, 3 ORDER BY 3;
-- plant
SELECT t.name, floor(extract(epoch FROM r.ts) / 300) * 300 AS time, avg(r.value)
FROM readings r JOIN tags t ON t.id = r.tag_id
WHERE t.name IN ('BAY01.OIL_TEMP', 'BAY02.OIL_TEMP') AND r.ts BETWEEN '2027-01-09T06:00:00Z' AND '2027-01-09T12:00:00Z'
GROUP BY 1, 2 ORDER BY 2;

-- name: grafana_panel_no_join
-- hub
SELECT historian, floor(extract(epoch FROM ts) / 300) * 300 AS time, count(*) FROM readings
WHERE ts BETWEEN '2027-01-09T06:00:00Z' AND '2027-01-09T12:00:00Z' GROUP BY 1, 2 ORDER BY 2;
-- plant
SELECT floor(extract(epoch FROM ts) / 300) * 300 AS time, count(*) FROM readings
WHERE ts BETWEEN '2027-01-09T06:00:00Z' AND '2027-01-09T12:00:00Z' GROUP BY 1 ORDER BY 1;

-- name: newest_reading_of_each_site
-- hub
SELECT historian, max(ts) FROM readings GROUP BY 1;
-- plant
SELECT max(ts) FROM readings;

-- name: latest_by_distinct_on
-- hub
SELECT DISTINCT ON (historian, tag_id) historian, tag_id, ts, value FROM readings
WHERE ts >= '2027-01-09 06:00Z' ORDER BY historian, tag_id, ts DESC;
-- plant
SELECT DISTINCT ON (tag_id) tag_id, ts, value FROM readings WHERE ts >= '2027-01-09 06:00Z' ORDER BY tag_id, ts DESC;

-- name: latest_by_lateral
-- hub
SELECT t.historian, t.name, r.ts, r.value FROM tags t,
LATERAL (SELECT ts, value FROM readings WHERE historian = t.historian AND tag_id = t.id ORDER BY ts DESC LIMIT 1) r;
-- plant
SELECT t.name, r.ts, r.value FROM tags t, LATERAL (SELECT ts, value FROM readings WHERE tag_id = t.id ORDER BY ts DESC LIMIT 1) r;

-- name: latest_of_one_named_tag
-- on h2
-- hub
SELECT r.historian, r.ts, r.value FROM readings r JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag_id)
WHERE r.historian = 'h2' AND t.name = 'BAY07.MW' ORDER BY r.ts DESC LIMIT 1;
-- plant
SELECT r.ts, r.value FROM readings r JOIN tags t ON t.id = r.tag_id WHERE t.name = 'BAY07.MW' ORDER BY r.ts DESC LIMIT 1;

-- name: stale_tags
-- hub
SELECT historian, name FROM tags t
WHERE NOT EXISTS (SELECT FROM readings r WHERE (r.historian, r.tag_id) = (t.historian, t.id) AND ts >= '2027-01-09 10:00Z');
-- plant
SELECT name FROM tags t WHERE NOT EXISTS (SELECT FROM readings r WHERE r.tag_id = t.id AND ts >= '2027-01-09 10:00Z');

-- name: gaps
-- hub
SELECT historian, tag_id, ts, gap FROM (
  SELECT historian, tag_id, ts, ts - lag(ts) OVER (PARTITION BY historian, tag_id ORDER BY ts) AS gap
  FROM readings WHERE ts >= '2027-01-09 06:00Z') g WHERE gap > interval '5 min';
-- plant
SELECT tag_id, ts, gap FROM (
  SELECT tag_id, ts, ts - lag(ts) OVER (PARTITION BY tag_id ORDER BY ts) AS gap
  FROM readings WHERE ts >= '2027-01-09 06:00Z') g WHERE gap > interval '5 min';

-- name: hourly_rollup
-- hub
SELECT historian, tag_id, date_trunc('hour', ts), min(value), avg(value), max(value) FROM readings
WHERE ts >= '2027-01-09 00:00Z' GROUP BY 1, 2, 3;
-- plant
SELECT tag_id, date_trunc('hour', ts), min(value), avg(value), max(value) FROM readings
WHERE ts >= '2027-01-09 00:00Z' GROUP BY 1, 2;

-- name: hourly_load_by_kind
-- hub
SELECT r.historian, date_trunc('hour', r.ts), sum(r.value) / 60
FROM readings r JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag_id)
WHERE t.kind = 'MW' AND r.ts >= '2027-01-08 12:00Z' GROUP BY 1, 2;
-- plant
SELECT date_trunc('hour', r.ts), sum(r.value) / 60 FROM readings r JOIN tags t ON t.id = r.tag_id
WHERE t.kind = 'MW' AND r.ts >= '2027-01-08 12:00Z' GROUP BY 1;

-- name: bad_quality_share
-- hub
SELECT historian, count(*) FILTER (WHERE quality <> 192), count(*) FROM readings WHERE ts >= '2027-01-08 12:00Z' GROUP BY 1;
-- plant
SELECT count(*) FILTER (WHERE quality <> 192), count(*) FROM readings WHERE ts >= '2027-01-08 12:00Z';

-- name: tags_reporting
-- hub
SELECT historian, count(DISTINCT tag_id) FROM readings WHERE ts >= '2027-01-09 00:00Z' GROUP BY 1;
-- plant
SELECT count(DISTINCT tag_id) FROM readings WHERE ts >= '2027-01-09 00:00Z';

-- name: top_20_of_the_fleet
-- keep 20 by 3
-- hub
SELECT historian, tag_id, avg(value) FROM readings WHERE ts >= '2027-01-09 06:00Z' GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 20;
-- plant
SELECT tag_id, avg(value) FROM readings WHERE ts >= '2027-01-09 06:00Z' GROUP BY 1 ORDER BY 2 DESC LIMIT 20;

-- name: top_3_transformers_of_each_site
-- hub
SELECT historian, name, peak FROM (
  SELECT r.historian, t.name, max(r.value) AS peak,
         row_number() OVER (PARTITION BY r.historian ORDER BY max(r.value) DESC, t.name) AS place
  FROM readings r JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag_id)
  WHERE t.kind = 'WINDING_TEMP' AND r.ts >= '2027-01-09 00:00Z' GROUP BY 1, 2) p WHERE place <= 3;
-- plant
SELECT t.name, max(r.value) FROM readings r JOIN tags t ON t.id = r.tag_id
WHERE t.kind = 'WINDING_TEMP' AND r.ts >= '2027-01-09 00:00Z' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3;

-- name: percentiles
-- hub
SELECT historian, tag_id, percentile_cont(0.95) WITHIN GROUP (ORDER BY value) FROM readings
WHERE ts >= '2027-01-09 00:00Z' GROUP BY 1, 2;
-- plant
SELECT tag_id, percentile_cont(0.95) WITHIN GROUP (ORDER BY value) FROM readings WHERE ts >= '2027-01-09 00:00Z' GROUP BY 1;

-- name: time_weighted_average
-- hub
SELECT historian, name, sum(value * seconds) / sum(seconds) FROM (
  SELECT r.historian, t.name, r.value,
         extract(epoch FROM lead(r.ts) OVER (PARTITION BY r.historian, r.tag_id ORDER BY r.ts) - r.ts)::float8 AS seconds
  FROM readings r JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag_id)
  WHERE t.bay = 'BAY03' AND r.ts >= '2027-01-08 00:00Z' AND r.ts < '2027-01-09 00:00Z') s GROUP BY 1, 2;
-- plant
SELECT name, sum(value * seconds) / sum(seconds) FROM (
  SELECT t.name, r.value, extract(epoch FROM lead(r.ts) OVER (PARTITION BY r.tag_id ORDER BY r.ts) - r.ts)::float8 AS seconds
  FROM readings r JOIN tags t ON t.id = r.tag_id
  WHERE t.bay = 'BAY03' AND r.ts >= '2027-01-08 00:00Z' AND r.ts < '2027-01-09 00:00Z') s GROUP BY 1;

-- name: over_the_limit
-- hub
SELECT r.historian, t.name, r.ts, r.value FROM readings r JOIN tags t ON (t.historian, t.id) = (r.historian, r.tag_id)
WHERE r.value > t.high_limit AND r.ts >= '2027-01-09 00:00Z';
-- plant
SELECT t.name, r.ts, r.value FROM readings r JOIN tags t ON t.id = r.tag_id
WHERE r.value > t.high_limit AND r.ts >= '2027-01-09 00:00Z';

-- name: sequence_of_events
-- hub
SELECT e.historian, e.ts, t.name, e.state FROM events e JOIN tags t ON (t.historian, t.id) = (e.historian, e.tag_id)
WHERE e.ts BETWEEN '2027-01-09 10:00:55Z' AND '2027-01-09 10:01:05Z' ORDER BY e.ts;
-- plant
SELECT e.ts, t.name, e.state FROM events e JOIN tags t ON t.id = e.tag_id
WHERE e.ts BETWEEN '2027-01-09 10:00:55Z' AND '2027-01-09 10:01:05Z' ORDER BY e.ts;

-- name: readings_around_each_trip
-- hub
SELECT e.historian, e.id, r.ts, r.value FROM events e
JOIN readings r ON (r.historian, r.tag_id) = (e.historian, e.tag_id) AND r.ts BETWEEN e.ts - interval '5 min' AND e.ts + interval '5 min'
WHERE e.state = 'TRIP' AND e.ts BETWEEN '2027-01-09 10:00:55Z' AND '2027-01-09 10:01:05Z';
-- plant
SELECT e.id, r.ts, r.value FROM events e
JOIN readings r ON r.tag_id = e.tag_id AND r.ts BETWEEN e.ts - interval '5 min' AND e.ts + interval '5 min'
WHERE e.state = 'TRIP' AND e.ts BETWEEN '2027-01-09 10:00:55Z' AND '2027-01-09 10:01:05Z';

-- name: frequency_nadir_of_each_site
-- hub
SELECT DISTINCT ON (p.historian) p.historian, p.ts, p.value FROM pmu p JOIN pmu_signals s ON (s.historian, s.id) = (p.historian, p.signal_id)
WHERE s.name = 'FREQ' AND p.ts BETWEEN '2027-01-09 10:00:30Z' AND '2027-01-09 10:01:30Z' ORDER BY p.historian, p.value;
-- plant
SELECT p.ts, p.value FROM pmu p JOIN pmu_signals s ON s.id = p.signal_id
WHERE s.name = 'FREQ' AND p.ts BETWEEN '2027-01-09 10:00:30Z' AND '2027-01-09 10:01:30Z' ORDER BY p.value LIMIT 1;

-- name: ignition_trend_across_months
-- hub
SELECT d.historian, to_timestamp(d.t_stamp / 1000.0), d.floatvalue
FROM (TABLE sqlt_data_1_2026_12 UNION ALL TABLE sqlt_data_1_2027_01 UNION ALL TABLE sqlt_data_2_2026_12 UNION ALL TABLE sqlt_data_2_2027_01) d
JOIN sqlth_te t ON (t.historian, t.id) = (d.historian, d.tagid)
WHERE t.tagpath = 'bay07/mw' AND d.t_stamp BETWEEN 1798675200000 AND 1798934400000;
-- plant
SELECT to_timestamp(d.t_stamp / 1000.0), d.floatvalue
FROM (TABLE sqlt_data_{driver}_2026_12 UNION ALL TABLE sqlt_data_{driver}_2027_01) d JOIN sqlth_te t ON t.id = d.tagid
WHERE t.tagpath = 'bay07/mw' AND d.t_stamp BETWEEN 1798675200000 AND 1798934400000;

-- name: ignition_hourly
-- hub
SELECT historian, date_trunc('hour', to_timestamp(t_stamp / 1000)), avg(floatvalue)
FROM (TABLE sqlt_data_1_2027_01 UNION ALL TABLE sqlt_data_2_2027_01) d WHERE t_stamp >= 1799236800000 GROUP BY 1, 2;
-- plant
SELECT date_trunc('hour', to_timestamp(t_stamp / 1000)), avg(floatvalue) FROM sqlt_data_{driver}_2027_01
WHERE t_stamp >= 1799236800000 GROUP BY 1;

-- name: extract_half_a_day
-- hub
SELECT historian, tag_id, ts, value, quality FROM readings WHERE ts >= '2027-01-09 00:00Z';
-- plant
SELECT tag_id, ts, value, quality FROM readings WHERE ts >= '2027-01-09 00:00Z';
