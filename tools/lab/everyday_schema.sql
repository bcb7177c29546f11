-- One substation. :site is its number, and :tags its count of tags. :thin is 1 for a reading each minute,
-- and more for fewer rows. The data ends at 2027-01-09 12:00 UTC.
-- Every plant has the same tag names under other ids, as plants that were commissioned one by one do.
SET timezone = 'UTC';
SELECT setseed(:site / 100.0);

-- A narrow historian: a tag table, and daily partitions that retention drops.
CREATE TABLE tags (id int PRIMARY KEY, name text NOT NULL UNIQUE, bay text NOT NULL, kind text NOT NULL,
                   unit text NOT NULL, high_limit float8 NOT NULL);
COMMENT ON TABLE tags IS 'Every measured point of this substation';
INSERT INTO tags
SELECT row_number() OVER (ORDER BY random()), format('BAY%s.%s', to_char(n / 10, 'FM00'), kind),
       format('BAY%s', to_char(n / 10, 'FM00')), kind, unit, 140 - 0.1 * :thin
FROM generate_series(0, :tags - 1) n
JOIN (VALUES (0, 'MW', 'MW'), (1, 'MVAR', 'Mvar'), (2, 'KV', 'kV'), (3, 'IA', 'A'), (4, 'IB', 'A'), (5, 'IC', 'A'),
             (6, 'OIL_TEMP', 'degC'), (7, 'WINDING_TEMP', 'degC'), (8, 'SF6', 'kPa'), (9, 'TAP', '')) k(i, kind, unit)
  ON i = n % 10;

CREATE TABLE readings (tag_id int NOT NULL, ts timestamptz NOT NULL, value float8, quality smallint NOT NULL)
PARTITION BY RANGE (ts);
SELECT format('CREATE TABLE %I PARTITION OF readings FOR VALUES FROM (%L) TO (%L)',
              to_char(d, '"readings_p"YYYYMMDD'), d, d + '1 day')
FROM generate_series(timestamptz '2027-01-06', '2027-01-10', '1 day') d \gexec
-- One tag in 97 has been silent for three hours, and one in 53 has a gap of 20 minutes.
INSERT INTO readings
SELECT id, t + (id % 50) * interval '1 s',
       round((100 + 30 * sin(extract(epoch FROM t) / 13751 + id) + 10 * random())::numeric, 3),
       CASE WHEN random() < 0.002 THEN 0 ELSE 192 END
FROM generate_series(timestamptz '2027-01-06', '2027-01-09 11:59', :thin * interval '1 min') t, tags
WHERE NOT (id % 97 = 0 AND t >= '2027-01-09 09:00')
  AND NOT (id % 53 = 0 AND t BETWEEN '2027-01-09 08:00' AND '2027-01-09 08:20')
ORDER BY t, id;
ALTER TABLE readings ADD PRIMARY KEY (tag_id, ts);
CREATE INDEX ON readings (ts);

-- The sequence of events, and two minutes of a phasor unit around a disturbance at 10:01:00.
CREATE TABLE events (id bigserial PRIMARY KEY, ts timestamptz NOT NULL, tag_id int NOT NULL REFERENCES tags, state text NOT NULL);
INSERT INTO events (ts, tag_id, state)
SELECT CASE WHEN n % 1000 = 0 THEN timestamptz '2027-01-09 10:01' + random() * interval '2 s'
            ELSE timestamptz '2027-01-06' + random() * interval '84 hours' END,
       1 + floor(random() * :tags), (ARRAY['OPEN', 'CLOSED', 'PICKUP', 'TRIP'])[1 + floor(random() * 4)]
FROM generate_series(:thin, 20000, :thin) n;
CREATE INDEX ON events (ts);
CREATE TABLE pmu_signals (id int PRIMARY KEY, name text NOT NULL UNIQUE);
INSERT INTO pmu_signals
SELECT row_number() OVER (ORDER BY random()), CASE n WHEN 1 THEN 'FREQ' WHEN 2 THEN 'V1_ANGLE' ELSE 'PHASOR_' || n END
FROM generate_series(1, 20) n;
CREATE TABLE pmu (signal_id int NOT NULL, ts timestamptz NOT NULL, value float8 NOT NULL, PRIMARY KEY (signal_id, ts));
INSERT INTO pmu
SELECT id, timestamptz '2027-01-09 10:00' + n * interval '20 ms',
       50 - 0.4 * exp(-least(((n - 3200 - 10 * :site) / 200.0) ^ 2, 50)) + 0.002 * random()
FROM generate_series(0, 5999, :thin) n, pmu_signals ORDER BY n, id;

-- Ignition's tag historian, by its "Database Table Reference". The name of a month's table has the driver's id,
-- which is 2 on every third plant, as after a gateway was renamed.
SELECT CASE WHEN :site % 3 = 0 THEN 2 ELSE 1 END AS driver \gset
CREATE TABLE sqlth_drv (id serial PRIMARY KEY, name varchar(255), provider varchar(255));
CREATE TABLE sqlth_scinfo (id serial PRIMARY KEY, scname varchar(255), drvid int);
CREATE TABLE sqlth_te (id serial PRIMARY KEY, tagpath varchar(255), scid int, datatype int, querymode int,
                       created bigint, retired bigint);
CREATE INDEX ON sqlth_te (tagpath);
CREATE TABLE sqlth_partitions (pname varchar(255), drvid int, start_time bigint, end_time bigint, blocksize int, flags int);
INSERT INTO sqlth_drv VALUES (:driver, 'gateway-' || :site, 'default');
INSERT INTO sqlth_scinfo VALUES (1, '_exempt_', :driver);
INSERT INTO sqlth_te (tagpath, scid, datatype, querymode, created)
SELECT lower(replace(name, '.', '/')), 1, 1, 3, 1790000000000 FROM tags WHERE bay < 'BAY20' ORDER BY random();
INSERT INTO sqlth_partitions
SELECT format('sqlt_data_%s_%s', :driver, to_char(m, 'YYYY_MM')), :driver, extract(epoch FROM m) * 1000,
       extract(epoch FROM m + '1 month') * 1000, 0, 0
FROM generate_series(timestamptz '2026-12-01', '2027-01-01', '1 month') m;
SELECT format('CREATE TABLE %I (tagid int, intvalue bigint, floatvalue float8, stringvalue varchar(255), datevalue timestamp,
                                dataintegrity int, t_stamp bigint, PRIMARY KEY (tagid, t_stamp))', pname),
       format('INSERT INTO %I SELECT id, NULL, round((100 + 40 * random())::numeric, 3), NULL, NULL, 192, t + id
               FROM generate_series(%s::bigint, %s::bigint, %s) t, sqlth_te ORDER BY t, id',
              pname, greatest(start_time, 1798588800000), least(end_time, 1799496000000) - 1, 300000 * :thin),
       format('CREATE INDEX ON %I (t_stamp)', pname)
FROM sqlth_partitions \gexec

VACUUM (FREEZE, ANALYZE);
CHECKPOINT;
