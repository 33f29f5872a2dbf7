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
