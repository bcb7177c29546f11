-- Shapes that generated_queries.py does not make, for test_answers.py.
SELECT a.tag,(SELECT count(*)
  FROM readings r WHERE r.tag=a.tag AND r.historian=a.historian) FROM assets a ORDER BY 1,2;
SELECT k.kind,(SELECT count(*) FROM readings r JOIN assets a USING (tag) WHERE a.kind=k.kind) FROM kinds k ORDER BY 1;
SELECT g,(SELECT count(*)
  FROM readings r JOIN assets a USING (tag) WHERE r.id<g) FROM generate_series(10,50,10) g ORDER BY 1;
SELECT g,(SELECT sum(id+g) FROM readings WHERE g>20 HAVING count(*)>g) FROM generate_series(10,50,10) g ORDER BY 1;
SELECT count(*) FROM assets a LEFT JOIN LATERAL (SELECT r.id, coalesce(a.tag,r.id) c
  FROM readings r WHERE r.tag=a.tag) x ON true WHERE c IS NULL OR c>1;
SELECT count(*), sum(z) FROM assets a LEFT JOIN LATERAL (SELECT a.tag z, r.id FROM readings r) x ON x.id=a.tag;
SELECT count(*) FROM readings r, LATERAL (SELECT * FROM assets a WHERE a.tag=r.tag LIMIT 1) x;
SELECT count(*) FROM readings r, unnest(r.samples) u WHERE u=r.tag;
SELECT count(*) FROM readings r JOIN unnest(ARRAY[1,2]) u ON u=r.tag;
SELECT unnest(samples), count(*) FROM readings GROUP BY 1 ORDER BY 1;
SELECT generate_series(1,2), count(*) FROM readings GROUP BY 1 ORDER BY 1;
SELECT generate_series(1,2), count(*) FROM readings ORDER BY 1;
SELECT tag, rank() OVER (ORDER BY sum(value::float8)), sum(count(*)) OVER () FROM readings GROUP BY 1 ORDER BY 1;
SELECT 1 FROM readings HAVING true;
SELECT 1 FROM readings GROUP BY ();
SELECT count(*) FROM readings WHERE false;
SELECT count(*) FROM readings WHERE EXISTS (SELECT FROM guarded WHERE id=3 OR id>0);
SELECT count(*) FROM readings WHERE historian NOT IN (SELECT historian FROM guarded WHERE id=5);
SELECT count(*)
  FROM readings r WHERE EXISTS (SELECT FROM guarded g WHERE g.historian=r.historian AND g.id=5 OFFSET 0);
SELECT (SELECT count(*) FROM assets a WHERE a.historian=r.historian), count(*) FROM readings r GROUP BY 1 ORDER BY 1;
SELECT historian,(SELECT count(*) FROM assets a WHERE a.historian=r.historian AND a.tag<max(r.tag))
  FROM readings r GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM readings WHERE value > (SELECT avg(value) FROM readings);
SELECT count(r), count(DISTINCT r::text) FROM readings r WHERE r IS NOT NULL;
SELECT r::text FROM readings r GROUP BY r ORDER BY 1 LIMIT 3;
SELECT DISTINCT ON (tag) tag, id FROM readings ORDER BY tag, id LIMIT 4;
SELECT id FROM readings ORDER BY id USING > LIMIT 2 OFFSET NULL;
SELECT id FROM readings ORDER BY id LIMIT 0;
SELECT id FROM readings ORDER BY id LIMIT ALL OFFSET 597;
SELECT count(*) FROM (SELECT FROM readings LIMIT 250) x;
SELECT r.id FROM (SELECT 1) o LEFT JOIN readings r ON r.id>198 ORDER BY 1 LIMIT 2;
SELECT id FROM readings UNION ALL SELECT id FROM guarded ORDER BY 1 LIMIT 5;
WITH RECURSIVE w(n) AS (SELECT 1 UNION SELECT r.id+1 FROM w JOIN readings r ON r.id=w.n WHERE n<9) SELECT * FROM w ORDER BY 1;
WITH RECURSIVE w(n) AS (SELECT 1 UNION SELECT n+1 FROM w WHERE n<9) SELECT count(*) FROM w JOIN readings ON id=n;
SELECT count(*) FROM assets a LEFT JOIN readings r ON r.id=a.tag WHERE coalesce(r.tag,2)=a.tag;
SELECT count(*) FROM assets a LEFT JOIN readings r ON coalesce(r.quality,2)=a.tag;
SELECT count(*) FROM assets a LEFT JOIN readings r ON r.id=a.tag*50 WHERE r.id IS NULL;
SELECT count(*) FROM assets a JOIN readings r ON r.historian=a.historian AND r.historian=a.historian||''
  AND r.value=a.tag AND r.samples=ARRAY[1,a.tag];
SELECT count(*) FROM assets a JOIN readings r ON r.historian=a.historian::name AND r.code=a.label;
SELECT count(*) FROM assets a JOIN readings r USING (tag) JOIN guarded g ON g.id=a.tag;
SELECT count(*) FROM kinds k LEFT JOIN (assets a LEFT JOIN readings r ON r.id=a.tag) ON k.kind=a.kind;
SELECT count(*) FROM (SELECT * FROM assets a JOIN readings r USING (historian,tag) FOR SHARE OF a) x;
SELECT min(historian), max(historian||label), count(historian), min(samples), min(code), max(ts), sum(1), avg(2.0), count(NULL)
  FROM readings;
SELECT count(*)
  FROM readings WHERE unit IN ('kV', current_user::varchar) AND day = ANY (ARRAY[current_date, '2026-03-29']) OR samples[1]=1;
SELECT corr(value, spread), percentile_cont(0.5) WITHIN GROUP (ORDER BY value), length(string_agg(label, '')), cardinality(array_agg(id))
  FROM readings;
SELECT length(string_agg(label, '')) FROM readings;
SELECT count(*)
  FROM readings WHERE samples || id = '{1,2,3}' OR id = ANY(samples) OR extra @> '{"k":"a"}'
  OR nullif(unit,'kV') IS NULL AND -value > 1 OR day + time '01:00' > '2026-10-01' OR code LIKE 'x%';
SELECT energy::numeric(8,-2), max(energy::numeric(8,2)) FROM readings GROUP BY 1 ORDER BY 1;
-- Each of these would be wrong if the mirrors ran it whole.
SELECT count(*) FROM (SELECT tag FROM readings GROUP BY 1) g;
SELECT count(*) FROM (SELECT DISTINCT tag FROM readings) d;
SELECT max(n) FROM (SELECT count(*) OVER (PARTITION BY tag) n FROM readings) w;
SELECT count(*) FROM readings WHERE (historian, id) NOT IN (SELECT historian, k FROM l WHERE k IS NOT NULL);
SELECT count(*) FROM l LEFT JOIN readings r ON (r.historian, r.id) = (l.historian, l.k);
SELECT count(*) FROM setpoints s, (SELECT tag FROM setpoints WHERE historian = 'north') n WHERE n.tag = s.tag;
SELECT count(*) FROM setpoints s FULL JOIN readings r ON r.id = s.tag AND r.historian = 'north';
SELECT count(*) FROM (SELECT r.historian FROM setpoints s
  LEFT JOIN readings r ON (r.historian, r.id) = (s.historian, s.tag * 60) GROUP BY 1) g;
SELECT id FROM (SELECT id FROM readings ORDER BY id DESC) o LIMIT 4;
-- The order of a subquery shows in the query around it.
SELECT * FROM (SELECT DISTINCT ON (id, historian) id, historian FROM readings JOIN setpoints USING (historian)
  ORDER BY id, historian) o LIMIT 4;
SELECT array_agg(mode::text) FROM (SELECT DISTINCT ON (mode) mode FROM readings WHERE historian = 'east'
  ORDER BY mode) o;
-- These would fail for a local row that the join leaves out.
SELECT max(id * part) FROM readings JOIN (SELECT historian, tag, 6 / (tag - 3) part FROM assets) a
  USING (historian, tag);
SELECT max(id * part) FROM readings LEFT JOIN (SELECT historian, tag, 6 / (tag - 3) part FROM assets) a
  USING (historian, tag);
-- A column that only DISTINCT needs has another's place in the table that it comes from.
SELECT d.x FROM (SELECT DISTINCT historian, l.v, l.k AS x FROM b JOIN l USING (historian)) d
  JOIN setpoints USING (historian) ORDER BY 1;
