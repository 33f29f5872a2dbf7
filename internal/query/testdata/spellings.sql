WITH dx AS (SELECT patient_id, MIN(visit_date) AS index_date FROM visits WHERE diagnosis BETWEEN 'E10' AND 'E14' GROUP BY patient_id HAVING COUNT(DISTINCT visit_date) >= 2),
     rx AS (SELECT DISTINCT p.patient_id FROM prescriptions p JOIN dx ON dx.patient_id = p.patient_id WHERE fill_date BETWEEN index_date AND index_date + INTERVAL '6 months')
SELECT EXTRACT(year FROM index_date) AS year, COUNT(*) AS patients, COUNT(rx.patient_id) AS treated FROM dx LEFT JOIN rx USING (patient_id) GROUP BY 1 ORDER BY 1;

SELECT COUNT(DISTINCT v.patient_id) FROM visits v, prescriptions p, labs l
WHERE v.patient_id = p.patient_id AND p.patient_id = l.patient_id AND LEFT(diagnosis, 1) = 'E' AND fill_date >= visit_date AND lab_date BETWEEN fill_date AND fill_date + 365;

SELECT COUNT(DISTINCT v.patient_id) FROM visits v JOIN prescriptions p USING (patient_id) JOIN labs l USING (patient_id)
WHERE fill_date BETWEEN visit_date AND visit_date + 30 AND lab_date BETWEEN visit_date - 30 AND visit_date AND value > 50;

SELECT COUNT(DISTINCT v.patient_id) FROM visits v JOIN prescriptions p ON p.patient_id = v.patient_id AND fill_date BETWEEN visit_date AND visit_date + 90
WHERE NOT EXISTS (SELECT FROM labs l WHERE l.patient_id = v.patient_id AND lab_date BETWEEN visit_date AND fill_date);

SELECT a.region, COUNT(DISTINCT a.patient_id) AS admitted, COUNT(DISTINCT b.patient_id) AS readmitted
FROM visits a LEFT JOIN visits b ON b.patient_id = a.patient_id AND b.visit_type = 'inpatient' AND b.visit_date - a.visit_date BETWEEN 1 AND 30
WHERE a.visit_type = 'inpatient' GROUP BY a.region;

SELECT COUNT(DISTINCT CASE WHEN fill_date IS NOT NULL THEN v.patient_id END) FROM visits v LEFT JOIN prescriptions p ON p.patient_id = v.patient_id AND fill_date > visit_date;

SELECT SUM(flag), COUNT(*) FROM (SELECT a.patient_id, a.visit_date, MAX(CASE WHEN b.patient_id IS NOT NULL THEN 1 ELSE 0 END) AS flag FROM visits a
LEFT JOIN visits b ON a.patient_id = b.patient_id AND b.visit_date > a.visit_date AND b.visit_date <= a.visit_date + INTERVAL '30 days' GROUP BY 1, 2) t;

SELECT COUNT(*) FROM (SELECT patient_id FROM visits GROUP BY patient_id
HAVING BOOL_OR(diagnosis LIKE 'E11%') AND NOT BOOL_OR(visit_type = 'inpatient') AND SUM(CASE WHEN age >= 40 THEN 1 ELSE 0 END) > 0) t;

SELECT LEAST(chapters, 4) AS chapters, COUNT(*) FROM (SELECT COUNT(DISTINCT chapter) AS chapters FROM visits JOIN codes ON code = diagnosis AND is_chronic GROUP BY patient_id) t GROUP BY 1;

SELECT sex, age / 10 * 10 AS decade, COUNT(*) FROM (SELECT *, ROW_NUMBER() OVER w AS rn FROM visits WINDOW w AS (PARTITION BY patient_id ORDER BY visit_date, age, sex)) t WHERE rn = 1 GROUP BY 1, 2;

SELECT to_char(first_visit, 'YYYY-MM') AS month, COUNT(*) FROM (SELECT patient_id, MIN(visit_date) AS first_visit FROM visits GROUP BY 1) t WHERE first_visit >= DATE '2025-01-01' GROUP BY 1;

SELECT AVG(mean) FROM (SELECT patient_id, AVG(value) AS mean FROM labs GROUP BY patient_id) t;

SELECT AVG(LEAST(1.0, supplied / 365.0)) AS covered, AVG(LEAST(supplied::float / NULLIF(span, 0), 1)) AS possession
FROM (SELECT SUM(days_supply) AS supplied, MAX(fill_date + days_supply) - MIN(fill_date) AS span FROM prescriptions GROUP BY patient_id) t;

SELECT width_bucket(total, 0, 20000, 10) AS bucket, COUNT(*) FROM (SELECT SUM(cost) AS total FROM visits GROUP BY patient_id) t GROUP BY 1;

SELECT AVG(l.value) FROM labs l JOIN (SELECT patient_id, test, MAX(lab_date) AS lab_date FROM labs GROUP BY 1, 2) m USING (patient_id, test, lab_date) WHERE test < 'T0400';

SELECT AVG(last.value - first.value) FROM (SELECT DISTINCT patient_id FROM visits WHERE age > 30) c,
LATERAL (SELECT value FROM labs WHERE patient_id = c.patient_id ORDER BY lab_date, value LIMIT 1) first,
LATERAL (SELECT value FROM labs WHERE patient_id = c.patient_id ORDER BY lab_date DESC, value LIMIT 1) last;

SELECT AVG((SELECT value FROM labs l WHERE l.patient_id = s.patient_id AND lab_date <= started + 200 ORDER BY lab_date DESC, value LIMIT 1))
FROM (SELECT patient_id, MIN(fill_date) AS started FROM prescriptions GROUP BY 1) s;

SELECT AVG((SELECT value FROM labs l WHERE l.patient_id = v.patient_id AND lab_date <= visit_date ORDER BY lab_date DESC, value LIMIT 1)) FROM visits v WHERE visit_type = 'emergency';

WITH marked AS (SELECT patient_id, fill_date, CASE WHEN fill_date - LAG(fill_date) OVER (PARTITION BY patient_id ORDER BY fill_date) <= 90 THEN 0 ELSE 1 END AS starts FROM prescriptions),
     numbered AS (SELECT *, SUM(starts) OVER (PARTITION BY patient_id ORDER BY fill_date) AS episode FROM marked)
SELECT COUNT(*), AVG(LEAST(days, 365)) FROM (SELECT MAX(fill_date) - MIN(fill_date) AS days FROM numbered GROUP BY patient_id, episode) episodes;

SELECT previous, visit_type, COUNT(*) FROM (SELECT visit_type, LAG(visit_type, 1, 'none') OVER (PARTITION BY patient_id ORDER BY visit_date, visit_type) AS previous FROM visits) t GROUP BY 1, 2;

SELECT previous || ' > ' || visit_type AS path, COUNT(*) FROM (SELECT visit_type, LAG(visit_type) OVER (PARTITION BY patient_id ORDER BY visit_date, visit_type) AS previous FROM visits) t GROUP BY 1;

SELECT source, COUNT(DISTINCT patient_id), COUNT(*) FROM (SELECT patient_id, 'visit' AS source FROM visits UNION ALL SELECT patient_id, 'drug' FROM prescriptions UNION ALL SELECT patient_id, 'lab' FROM labs) t GROUP BY 1;

SELECT v.patient_id IS NOT NULL AS stayed, p.patient_id IS NOT NULL AS treated, COUNT(*) FROM (SELECT DISTINCT patient_id FROM visits WHERE visit_type = 'inpatient') v
FULL OUTER JOIN (SELECT DISTINCT patient_id FROM prescriptions) p ON p.patient_id = v.patient_id GROUP BY 1, 2;

SELECT (SELECT COUNT(DISTINCT patient_id) FROM visits WHERE patient_id = ANY (SELECT patient_id FROM labs WHERE value > 100))::float / (SELECT COUNT(DISTINCT patient_id) FROM visits) AS share;

WITH had AS (SELECT DISTINCT patient_id, LEFT(diagnosis, 1) AS chapter FROM visits)
SELECT a.chapter, b.chapter, COUNT(DISTINCT a.patient_id) FROM had a JOIN had b ON a.patient_id = b.patient_id AND a.chapter < b.chapter GROUP BY 1, 2;

SELECT AVG(wait) FROM (SELECT v.patient_id, MIN(fill_date - visit_date) AS wait FROM visits v JOIN prescriptions p ON p.patient_id = v.patient_id AND fill_date BETWEEN visit_date + 1 AND visit_date + 90 GROUP BY 1) t;

SELECT AVG(COALESCE(fills, 0)) FROM (SELECT DISTINCT patient_id FROM visits) c LEFT JOIN (SELECT patient_id, COUNT(*) AS fills FROM prescriptions GROUP BY 1) p USING (patient_id);

SELECT fills, COUNT(*) FROM (SELECT c.patient_id, COUNT(drug) AS fills FROM (SELECT DISTINCT patient_id FROM visits) c LEFT JOIN prescriptions p ON p.patient_id = c.patient_id GROUP BY 1) t GROUP BY 1;

SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, date_trunc('quarter', fill_date) AS quarter FROM prescriptions GROUP BY 1, 2 HAVING COUNT(DISTINCT SUBSTRING(drug, 1, 4)) >= 2) t;

SELECT sex, visit_type, COUNT(DISTINCT patient_id) FROM visits WHERE (patient_id, visit_date) IN (SELECT patient_id, lab_date FROM labs) GROUP BY ROLLUP (sex, visit_type);

SELECT COUNT(*) FROM (SELECT patient_id, cost, AVG(cost) OVER (PARTITION BY patient_id) AS usual FROM visits) t WHERE cost > 2 * usual;

SELECT ROUND(100.0 * urgent / visits, -1) AS percent, COUNT(*) FROM (SELECT COUNT(*) FILTER (WHERE visit_type = 'emergency') AS urgent, COUNT(*) AS visits FROM visits GROUP BY patient_id) t GROUP BY 1;

SELECT diagnosis, COUNT(DISTINCT patient_id) AS n FROM visits WHERE patient_id IN (SELECT patient_id FROM prescriptions GROUP BY 1 HAVING COUNT(*) >= 2) GROUP BY 1 ORDER BY n DESC, diagnosis LIMIT 10;

SELECT c.chapter, count(*) FILTER (WHERE visit_date < '2026-01-01') AS before, count(*) FILTER (WHERE visit_date >= '2026-01-01') AS after
FROM public.visits v INNER JOIN public.codes c ON (v.diagnosis = c.code) WHERE visit_date BETWEEN '2025-01-01' AND '2026-12-31' AND c.chapter IN ('E','N','L') GROUP BY 1;

SELECT count(DISTINCT patient_id) FROM visits WHERE diagnosis SIMILAR TO '(G28|M79)%';

SELECT s.name, count(DISTINCT v.patient_id)
FROM visits v JOIN (VALUES ('diabetes','E11'), ('kidney','N67'), ('skin','L50')) AS s(name, prefix) ON left(v.diagnosis, 3) = s.prefix
WHERE visit_date BETWEEN '2024-01-01' AND '2026-12-31' GROUP BY s.name;

WITH codeset AS (SELECT 0 AS codeset_id, c.code AS concept_id FROM (SELECT DISTINCT i.code FROM (SELECT code FROM codes WHERE code LIKE 'E11%' UNION SELECT code FROM codes
WHERE code LIKE 'N67%') i LEFT JOIN (SELECT code FROM codes WHERE code IN ('E11.00')) e ON i.code = e.code WHERE e.code IS NULL) c) SELECT count(DISTINCT v.patient_id)
FROM visits v JOIN codeset cs ON (v.diagnosis = cs.concept_id AND cs.codeset_id = 0) WHERE v.visit_date BETWEEN '2022-01-01' AND '2026-12-31';

SELECT count(DISTINCT patient_id) FROM visits WHERE diagnosis IN (SELECT unnest(ARRAY['L50.00','S89.00']));

WITH dm AS (SELECT DISTINCT patient_id FROM visits WHERE diagnosis LIKE 'E11%'), rx AS (SELECT DISTINCT patient_id FROM prescriptions WHERE drug LIKE 'M367%')
SELECT dm.patient_id IS NOT NULL AS has_dm, rx.patient_id IS NOT NULL AS has_rx, count(*) FROM dm FULL OUTER JOIN rx ON dm.patient_id = rx.patient_id GROUP BY 1, 2;

WITH ev AS (SELECT patient_id, 'dx' AS src FROM visits WHERE diagnosis LIKE 'E11%' UNION ALL SELECT patient_id, 'rx' FROM prescriptions WHERE drug LIKE 'M411%' UNION ALL
SELECT patient_id, 'lab' FROM labs WHERE test = 'T0001' AND value > 40) SELECT n, count(*) FROM (SELECT patient_id, count(DISTINCT src) n FROM ev GROUP BY 1) t GROUP BY n;

SELECT count(*) FROM visits e WHERE e.visit_type = 'emergency' AND (e.patient_id, e.visit_date) IN (SELECT patient_id, lab_date FROM labs);

WITH g AS (SELECT patient_id, fill_date, CASE WHEN fill_date - lag(fill_date + days_supply) OVER (PARTITION BY patient_id ORDER BY fill_date, days_supply) <= 30 THEN 0 ELSE 1 END AS new_era
FROM prescriptions WHERE drug LIKE 'M411%'), e AS (SELECT patient_id, fill_date, sum(new_era) OVER (PARTITION BY patient_id ORDER BY fill_date) era FROM g) SELECT count(*)
FROM (SELECT patient_id, era FROM e GROUP BY 1, 2) x;

WITH primary_events AS (SELECT P.ordinal AS event_id, P.person_id, P.start_date
FROM (SELECT E.person_id, E.start_date, row_number() OVER (PARTITION BY E.person_id ORDER BY E.sort_date ASC) ordinal
FROM (SELECT C.patient_id AS person_id, C.visit_date AS start_date, (C.visit_date + 1*INTERVAL'1 day') AS end_date, C.visit_date AS sort_date FROM (SELECT co.*
FROM visits co JOIN codes cs ON (co.diagnosis = cs.code AND cs.chapter = 'N')) C WHERE C.visit_date BETWEEN '2022-01-01' AND '2026-12-31') E) P WHERE P.ordinal = 1)
SELECT COUNT(DISTINCT person_id) FROM (SELECT 0 AS index_id, p.person_id, p.event_id FROM primary_events p
LEFT JOIN (SELECT patient_id AS person_id, fill_date AS start_date FROM prescriptions WHERE drug LIKE 'M411%') A ON A.person_id = p.person_id
AND A.start_date >= (p.start_date + -365*INTERVAL'1 day') AND A.start_date <= (p.start_date + 0*INTERVAL'1 day')
GROUP BY p.person_id, p.event_id HAVING COUNT(A.start_date) = 0) G;

SELECT count(DISTINCT patient_id) FROM (SELECT patient_id, count(*) OVER (PARTITION BY patient_id ORDER BY visit_date RANGE BETWEEN INTERVAL '90 days' PRECEDING
AND CURRENT ROW) n FROM visits WHERE visit_type = 'emergency') t WHERE n >= 2;

SELECT count(*) FROM (SELECT patient_id, min(visit_date) FILTER (WHERE diagnosis LIKE 'E11%') a, min(visit_date) FILTER (WHERE diagnosis LIKE 'N67%') b FROM visits
WHERE visit_date >= TO_DATE('20170101', 'YYYYMMDD') AND visit_date <= TO_DATE('20261231', 'YYYYMMDD') GROUP BY 1) t WHERE a < b;

SELECT COUNT(*) AS "n" FROM ( ( ( SELECT "patient_id" FROM "visits"
WHERE ("visit_date" >= CAST('2025-01-01' AS DATE)) AND ("visit_date" <= CAST('2026-12-31' AS DATE)) AND (SUBSTR("diagnosis", 1, 3) = 'E11') ) INTERSECT (
SELECT "patient_id" FROM "prescriptions" WHERE ("fill_date" BETWEEN '2025-01-01' AND '2026-12-31') AND ("drug" like 'M411%') ) ) EXCEPT ( SELECT "patient_id" FROM "labs"
WHERE ("lab_date" >= '2025-01-01') AND ("lab_date" <= '2026-12-31') AND ("value" > 300.0) ) ) AS "q01";

SELECT "a", "b", COUNT(DISTINCT "patient_id") AS "n" FROM ( SELECT "patient_id", "a", COALESCE("b", FALSE) AS "b" FROM (
SELECT COALESCE("LHS"."patient_id", "RHS"."patient_id") AS "patient_id", "a", "b" FROM ( SELECT *, 1 AS "a" FROM ( SELECT DISTINCT "patient_id" FROM "visits"
WHERE ("visit_date" >= CAST('2025-01-01' AS DATE)) AND ("visit_date" <= CAST('2026-12-31' AS DATE)) AND (SUBSTR("diagnosis", 1, 3) = 'E11') ) AS "q01" ) AS "LHS" FULL JOIN (
SELECT *, TRUE AS "b" FROM ( SELECT DISTINCT "patient_id" FROM "prescriptions"
WHERE ("fill_date" BETWEEN '2025-01-01' AND '2026-12-31') AND ("drug" like 'M411%') ) AS "q01" ) AS "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id") ) AS "q01" ) AS "q01"
GROUP BY "a", "b";

SELECT count(DISTINCT visits.patient_id) AS count_1 FROM visits JOIN visits AS visits_1 ON visits_1.patient_id = visits.patient_id
AND visits_1.visit_date > visits.visit_date AND visits_1.visit_date <= visits.visit_date + make_interval(secs=>2592000.0)
WHERE visits.visit_date BETWEEN '2025-01-01' AND '2026-12-31' AND visits.visit_type = 'inpatient' AND visits_1.visit_type = 'emergency';

SELECT age IN (SELECT days_supply FROM prescriptions p WHERE p.patient_id = v.patient_id AND fill_date >= '2025-01-01'), count(*) FROM visits v GROUP BY 1;

SELECT age > ALL (SELECT days_supply FROM prescriptions p WHERE p.patient_id = v.patient_id AND fill_date = visit_date), count(*) FROM visits v GROUP BY 1;

SELECT count(*), count(v.patient_id), count(p.patient_id), count(DISTINCT coalesce(v.patient_id, p.patient_id))
FROM visits v FULL JOIN prescriptions p ON p.patient_id = v.patient_id AND fill_date = visit_date;

SELECT count(*) FROM (SELECT patient_id, sex FROM visits WHERE visit_date BETWEEN '2026-01-01' AND '2026-12-31' EXCEPT SELECT patient_id, sex FROM visits
WHERE visit_date < '2020-01-01') t;

SELECT least(r, 4), least(d, 4), count(*) FROM (SELECT rank() OVER w r, dense_rank() OVER w d
FROM visits WINDOW w AS (PARTITION BY patient_id, sex ORDER BY age DESC NULLS LAST)) t GROUP BY 1, 2;

SELECT count(*) FROM (SELECT visit_date, lag(visit_date) OVER (PARTITION BY patient_id ORDER BY visit_date) p FROM visits) t WHERE p IS NULL;

SELECT sum(x), count(x) FROM (SELECT last_value(age) OVER (PARTITION BY patient_id ORDER BY visit_date, age ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING) x FROM visits) t;

SELECT count(*) FROM visits WHERE diagnosis NOT IN (SELECT code FROM codes WHERE chapter = 'none');

SELECT chapter, count(*) FROM visits LEFT JOIN codes ON code = diagnosis AND age > 60 GROUP BY 1;

SELECT count(DISTINCT patient_id) FROM visits v WHERE NOT EXISTS (SELECT 1 FROM prescriptions p WHERE p.patient_id = v.patient_id AND fill_date = visit_date)
AND diagnosis = 'E11.00';

SELECT count(*) FROM visits v WHERE NOT EXISTS (SELECT 1 FROM prescriptions p WHERE p.patient_id = v.patient_id AND v.age > 50);

SELECT (a - b) / 7, (a - b) % 7, count(*) FROM (SELECT patient_id, min(visit_date) a FROM visits WHERE visit_date >= '2026-12-01'
GROUP BY 1) x JOIN (SELECT patient_id, min(fill_date) b FROM prescriptions WHERE fill_date >= '2026-12-01' GROUP BY 1) y USING (patient_id) GROUP BY 1, 2;

SELECT count(*) FROM (SELECT patient_id FROM visits WHERE visit_date BETWEEN '2025-01-01' AND '2026-12-31'
GROUP BY 1 HAVING count(*) FILTER (WHERE visit_type = 'outpatient')::numeric / count(*) >= 2.0 / 3) t;

SELECT count(*) FROM (SELECT patient_id FROM visits WHERE visit_date BETWEEN '2025-01-01' AND '2026-12-31'
GROUP BY 1 HAVING avg((visit_type = 'outpatient')::int) >= 1.0 / 3) t;

SELECT m::float::int, count(*) FROM (SELECT avg(age) m FROM visits WHERE visit_date BETWEEN '2026-01-01' AND '2026-12-31' GROUP BY patient_id) t GROUP BY 1;

SELECT count(DISTINCT v.patient_id) FROM visits v JOIN prescriptions p ON p.patient_id = v.patient_id AND (fill_date = visit_date + 1 OR fill_date = visit_date - 400)
WHERE visit_date BETWEEN '2026-01-01' AND '2026-12-31';

SELECT count(*)
FROM (SELECT patient_id, max(fill_date + days_supply) OVER (PARTITION BY patient_id ORDER BY fill_date, days_supply ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) e, fill_date
FROM prescriptions) t WHERE fill_date > e + 30;

SELECT count(*) FROM visits WHERE replace(diagnosis, '.', '') IN ('E1100', 'E1101');

SELECT count(*) FROM visits WHERE position('11' IN diagnosis) = 2 AND char_length(diagnosis) = 6;

SELECT count(*) FROM visits WHERE diagnosis = ANY (ARRAY['E11.00']::text[]);

SELECT count(*) FROM prescriptions WHERE fill_date + (days_supply || ' days')::interval > '2026-06-01';

SELECT count(*) FROM prescriptions WHERE fill_date + make_interval(days => days_supply) > '2026-06-01';

SELECT count(*) FROM visits WHERE CAST(visit_date AS TIMESTAMP WITHOUT TIME ZONE) >= '2026-01-01';

SELECT COUNT(*) FILTER (WHERE m = 2.0 / 3), COUNT(*) FILTER (WHERE m NOT IN (1 / 3.0, 0.5)), COUNT(*) FILTER (WHERE a::float / b >= 2 / 3::float), COUNT(*) FILTER (WHERE m >= a / 3.0), COUNT(*) FILTER (WHERE a::float / b * 12 >= 4), COUNT(*) FILTER (WHERE 100.0 * a / b < 200 / 3.0)
FROM (SELECT COUNT(*) FILTER (WHERE visit_type = 'outpatient') a, COUNT(*) b, AVG((visit_type = 'outpatient')::int) m FROM visits GROUP BY patient_id) t;

SELECT CASE WHEN m < 1.0 / 3 THEN 'low' WHEN m < 2.0 / 3 THEN 'middle' ELSE 'high' END, FLOOR(a::float / b * 3) >= 2, COUNT(*)
FROM (SELECT COUNT(*) FILTER (WHERE visit_type = 'outpatient') a, COUNT(*) b, AVG((visit_type = 'outpatient')::int) m FROM visits GROUP BY patient_id) t GROUP BY 1, 2;

SELECT (visit_date, visit_date + NULLIF(age % 4, 3) - 1) OVERLAPS (fill_date + NULLIF(days_supply % 4, 3) - 1, fill_date), COUNT(*) FROM visits v
LEFT JOIN prescriptions p ON p.patient_id = v.patient_id AND ABS(fill_date - visit_date) < 3 GROUP BY 1;

SELECT y, COUNT(*) FROM visits, unnest(ARRAY[2025, 2026]) y WHERE visit_date < make_date(y, 2, 28) + '30 days 0.000000 seconds'::interval GROUP BY y;

SELECT make_date(EXTRACT(year FROM visit_date)::int, 7, 1), COUNT(*) FROM visits WHERE diagnosis NOT SIMILAR TO '[A-E]__.0%|N.7%' GROUP BY 1;
