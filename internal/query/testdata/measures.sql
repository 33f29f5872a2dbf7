-- HEDIS BCS: women of 52 to 74, enrolled all year, who had a mammogram.
SELECT COUNT(*) AS eligible, SUM(CASE WHEN m.patient_id IS NOT NULL THEN 1 ELSE 0 END) AS screened
FROM patients p
INNER JOIN (SELECT DISTINCT patient_id FROM enrollment WHERE start_date <= '2026-01-01' AND end_date >= '2026-12-31') e ON e.patient_id = p.patient_id
LEFT JOIN (SELECT DISTINCT patient_id FROM procedures WHERE code = 'a') m ON m.patient_id = p.patient_id
WHERE p.sex = 'F' AND EXTRACT(YEAR FROM AGE(DATE '2026-12-31', p.birth_date)) BETWEEN 52 AND 74;
-- HEDIS HBD: diabetics whose last HbA1c is over 9, or missing.
WITH diabetics AS (SELECT patient_id FROM diagnoses WHERE code IN ('a', 'b') GROUP BY patient_id HAVING COUNT(DISTINCT day) >= 2),
last_result AS (SELECT patient_id, value, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY day DESC, value) AS rn FROM results WHERE code = 'a')
SELECT COUNT(*) AS denominator, COUNT(*) FILTER (WHERE r.value IS NULL OR r.value > 9) AS poor_control
FROM diabetics d LEFT JOIN last_result r ON r.patient_id = d.patient_id AND r.rn = 1;
-- HEDIS AMB: emergency visits per 1,000 member months, from one row for each member.
SELECT SUM(months) AS member_months, SUM(LEAST(COALESCE(ed, 0), 20)) AS ed_visits
FROM (SELECT patient_id, COUNT(DISTINCT m) AS months FROM enrollment e
      CROSS JOIN generate_series('2026-01-01'::date, '2026-12-01'::date, '1 month'::interval) AS m
      WHERE m BETWEEN e.start_date AND e.end_date GROUP BY patient_id) mm
LEFT JOIN (SELECT patient_id, COUNT(*) AS ed FROM visits WHERE visit_type = 'emergency' GROUP BY 1) v USING (patient_id);
-- Member months, with each span unrolled by its own dates.
SELECT COUNT(*) AS member_months
FROM (SELECT DISTINCT patient_id, month FROM enrollment e, LATERAL generate_series(date_trunc('month', e.start_date), e.end_date, INTERVAL '1 month') AS month
      WHERE month BETWEEN '2026-01-01' AND '2026-12-31') mm;
-- Member months by arithmetic on the span.
SELECT SUM((EXTRACT(YEAR FROM LEAST(end_date, '2026-12-31')) - EXTRACT(YEAR FROM GREATEST(start_date, '2026-01-01'))) * 12
  + EXTRACT(MONTH FROM LEAST(end_date, '2026-12-31')) - EXTRACT(MONTH FROM GREATEST(start_date, '2026-01-01')) + 1) AS member_months FROM enrollment;
-- Person-years at risk, by sex.
SELECT sex, SUM(LEAST(COALESCE(end_date, DATE '2026-12-31'), DATE '2026-12-31') - GREATEST(start_date, DATE '2026-01-01') + 1) / 365.25 AS person_years
FROM enrollment JOIN patients USING (patient_id) GROUP BY sex;
-- HEDIS continuous enrolment: no gap over 45 days, found with LAG.
WITH spans AS (SELECT patient_id, start_date, end_date, start_date - LAG(end_date) OVER (PARTITION BY patient_id ORDER BY start_date, end_date) - 1 AS gap FROM enrollment)
SELECT COUNT(*) FROM (SELECT patient_id FROM spans GROUP BY patient_id
  HAVING MIN(start_date) <= '2026-02-15' AND MAX(end_date) >= '2026-12-31' AND COALESCE(MAX(gap), 0) <= 45) t;
-- Gaps and islands: members' unbroken periods of coverage.
WITH marked AS (SELECT *, CASE WHEN start_date <= MAX(end_date) OVER (PARTITION BY patient_id ORDER BY start_date, end_date ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + 1 THEN 0 ELSE 1 END AS is_new FROM enrollment),
islands AS (SELECT *, SUM(is_new) OVER (PARTITION BY patient_id ORDER BY start_date, end_date) AS island FROM marked)
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, MIN(start_date) AS first_day, MAX(end_date) AS last_day FROM islands GROUP BY patient_id, island) t WHERE last_day - first_day >= 364;
-- Members whose coverage overlaps a quarter.
SELECT COUNT(DISTINCT patient_id) FROM enrollment WHERE (start_date, end_date) OVERLAPS (DATE '2026-04-01', DATE '2026-07-01');
-- OHDSI PE07: members by year of birth and sex.
SELECT DATE_PART('year', birth_date) AS year_of_birth, sex, COUNT(DISTINCT p.patient_id) AS n FROM patients p JOIN enrollment e ON e.patient_id = p.patient_id GROUP BY 1, 2;
-- OHDSI OP06: age at first observation.
SELECT FLOOR(DATE_PART('year', AGE(first_day, birth_date)) / 10) * 10 AS decade, COUNT(*) AS n
FROM (SELECT patient_id, MIN(start_date) AS first_day FROM enrollment GROUP BY patient_id) f JOIN patients USING (patient_id) GROUP BY 1;
-- OHDSI OP02: the length of observation, in months.
SELECT DATE_PART('year', AGE(end_date, start_date)) * 12 + DATE_PART('month', AGE(end_date, start_date)) AS months, COUNT(*) AS n FROM enrollment GROUP BY 1;
-- OHDSI: new users with 90 days of prior observation.
SELECT COUNT(*) FROM (SELECT patient_id, MIN(day) AS index_date FROM drugs WHERE code = 'a' GROUP BY patient_id) i
WHERE EXISTS (SELECT 1 FROM enrollment e WHERE e.patient_id = i.patient_id AND i.index_date - INTERVAL '90 days' >= e.start_date AND i.index_date <= e.end_date);
-- AHRQ PQI 01: admissions of adults for a condition, per 100,000 members.
SELECT (SELECT COUNT(*) FROM visits v JOIN patients p USING (patient_id)
        WHERE visit_type = 'inpatient' AND v.day >= p.birth_date + INTERVAL '18 years'
          AND EXISTS (SELECT 1 FROM diagnoses d WHERE d.visit_id = v.visit_id AND d.code = 'a')) AS admissions,
       (SELECT COUNT(DISTINCT patient_id) FROM enrollment JOIN patients USING (patient_id) WHERE birth_date <= '2008-01-01') AS adults;
-- HEDIS PCR: stays that another follows within 30 days of discharge.
SELECT COUNT(*) AS stays, COUNT(next_day) AS readmitted
FROM visits v LEFT JOIN LATERAL (SELECT MIN(r.day) AS next_day FROM visits r WHERE r.patient_id = v.patient_id AND r.visit_type = 'inpatient' AND r.day > v.end_day AND r.day <= v.end_day + 30) n ON TRUE
WHERE v.visit_type = 'inpatient';
-- HEDIS FUH: follow-up within 7 and 30 days of discharge, by age band.
SELECT CASE WHEN EXTRACT(YEAR FROM AGE(v.end_day, p.birth_date)) < 18 THEN '6-17' WHEN EXTRACT(YEAR FROM AGE(v.end_day, p.birth_date)) < 65 THEN '18-64' ELSE '65+' END AS band,
  COUNT(*) AS discharges, COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM visits f WHERE f.patient_id = v.patient_id AND f.visit_type = 'office' AND f.day - v.end_day BETWEEN 1 AND 7)) AS within_7
FROM visits v JOIN patients p ON p.patient_id = v.patient_id WHERE v.visit_type = 'inpatient' GROUP BY 1;
-- HEDIS CIS: children with two doses by their second birthday.
SELECT COUNT(*) AS children, COUNT(*) FILTER (WHERE (SELECT COUNT(DISTINCT day) FROM drugs d WHERE d.patient_id = p.patient_id AND d.day <= p.birth_date + INTERVAL '2 years') >= 2) AS covered
FROM patients p WHERE (birth_date + INTERVAL '2 years')::date BETWEEN '2026-01-01' AND '2027-12-31' AND patient_id IN (SELECT patient_id FROM enrollment);
-- PQA PDC: the days that a supply covers, counted on a calendar.
SELECT COUNT(*) FILTER (WHERE covered >= 60) AS adherent, COUNT(*) AS users
FROM (SELECT patient_id, COUNT(DISTINCT c.d) AS covered FROM drugs JOIN generate_series(DATE '2026-01-01', DATE '2026-03-31', INTERVAL '1 day') c(d) ON c.d >= day AND c.d < day + days_supply
      WHERE code = 'a' GROUP BY patient_id) t;
-- HEDIS UOP: users of three or more settings.
SELECT COUNT(*) FROM (SELECT patient_id FROM drugs GROUP BY 1 HAVING COUNT(DISTINCT setting) >= 3 AND SUM(days_supply) >= 15) t;
-- Charlson: a weighted count of conditions.
WITH weights (code, weight) AS (VALUES ('a', 1), ('b', 2), ('c', 6))
SELECT LEAST(score, 5) AS score, COUNT(*) FROM (SELECT patient_id, SUM(weight) AS score FROM (SELECT DISTINCT patient_id, code FROM diagnoses) d JOIN weights USING (code) GROUP BY 1) s GROUP BY 1;
-- Prevalence by practice, with members who have no diagnosis.
SELECT practice, COUNT(DISTINCT e.patient_id) AS members, COUNT(DISTINCT d.patient_id) AS cases
FROM enrollment e JOIN patients p ON p.patient_id = e.patient_id LEFT JOIN diagnoses d ON d.patient_id = e.patient_id AND d.code = 'a' GROUP BY practice;
-- Members who had no contact at all.
SELECT COUNT(*) FROM (SELECT patient_id FROM enrollment EXCEPT SELECT patient_id FROM visits EXCEPT SELECT patient_id FROM drugs) t;
-- Churn: members who joined and left, by month.
SELECT TO_CHAR(end_date, 'YYYY-MM') AS month, COUNT(*) AS leavers FROM enrollment WHERE end_date BETWEEN '2026-01-01' AND '2026-12-31' GROUP BY 1;
-- Treatment pathways: first and second drug.
SELECT first_drug, second_drug, COUNT(*) FROM (SELECT patient_id, MAX(code) FILTER (WHERE n = 1) AS first_drug, MAX(code) FILTER (WHERE n = 2) AS second_drug
  FROM (SELECT patient_id, code, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY MIN(day), code) AS n FROM drugs GROUP BY patient_id, code) o GROUP BY 1) t GROUP BY 1, 2;
-- Members by month, with each span cut to the year.
SELECT m::date AS month, COUNT(DISTINCT patient_id) AS members FROM enrollment
LEFT JOIN LATERAL generate_series(date_trunc('month', GREATEST(start_date, '2026-01-01'))::date, LEAST(end_date, '2026-12-31'), '1 month') g(m) ON TRUE GROUP BY 1;
-- Visits by age, as the difference of years.
SELECT WIDTH_BUCKET(EXTRACT(YEAR FROM v.day) - EXTRACT(YEAR FROM p.birth_date), 0, 100, 10) AS band, COUNT(*) FROM visits v, patients p WHERE v.patient_id = p.patient_id GROUP BY band;
-- A monthly count, with the month as text.
SELECT LEFT(date_trunc('month', day)::text, 7) AS month, COUNT(*) FROM visits WHERE date_trunc('month', day)::text LIKE '2026-0%' GROUP BY 1;
-- Length of stay, from timestamps.
SELECT AVG(EXTRACT(DAY FROM end_day::timestamp - day::timestamp)) AS days, AVG(EXTRACT(EPOCH FROM end_day::timestamp - day) / 86400) AS by_seconds FROM visits WHERE visit_type = 'inpatient' AND end_day >= day;
-- Any of a list of codes, in an array.
SELECT COUNT(DISTINCT patient_id) FROM diagnoses WHERE code = ANY (ARRAY['a', 'b']) AND code NOT LIKE ALL (ARRAY['c%', 'd%']) AND code ~ '^[ab]';
-- Coverage as a range.
SELECT COUNT(*) FROM visits v WHERE EXISTS (SELECT 1 FROM enrollment e WHERE e.patient_id = v.patient_id AND daterange(e.start_date, e.end_date, '[]') @> v.day);
-- Spans that meet a quarter, and stays that lie outside a half-open span.
SELECT COUNT(*) FILTER (WHERE daterange(start_date, end_date) && daterange('2026-04-01', '2026-07-01', '(]')) AS meet,
  COUNT(*) FILTER (WHERE NOT DATE '2026-03-01' <@ daterange(start_date, NULL)) AS later FROM enrollment;
-- Months of age at a visit, which can be negative.
SELECT EXTRACT(month FROM AGE(day, end_day)) AS months, date_trunc('month', day)::varchar(7) AS month, COUNT(*) FROM visits GROUP BY 1, 2;
-- The first and the last drug, by way of arrays.
SELECT first_drug, last_drug, COUNT(*) FROM (SELECT (ARRAY_AGG(code ORDER BY day, code))[1] AS first_drug, (array_agg(code ORDER BY day DESC, code NULLS FIRST))[1] AS last_drug
  FROM drugs WHERE days_supply > 5 GROUP BY patient_id) t GROUP BY 1, 2;
-- The latest result of each test, and the one before each visit.
SELECT code, AVG(latest) FROM (SELECT code, (ARRAY_AGG(value ORDER BY day DESC, value))[1] AS latest, COUNT(*) AS n FROM results GROUP BY patient_id, code) t WHERE n > 1 GROUP BY 1;
SELECT COUNT(*) FROM visits v WHERE (SELECT (ARRAY_AGG(days_supply ORDER BY day DESC, days_supply))[1] FROM drugs d WHERE d.patient_id = v.patient_id AND d.day < v.day) > 30;
