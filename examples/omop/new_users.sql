-- The cohort of the README's study, for the database that "ration synth omop" writes. docs/omop.md builds it step by step.
CREATE OR REPLACE VIEW new_users AS
WITH first_fill AS ( -- of the target drug or the comparator
    SELECT DISTINCT ON (person_id) person_id, drug_exposure_start_date AS started, ancestor_concept_id = 165233183 AS treated
    FROM drug_exposure JOIN concept_ancestor ON descendant_concept_id = drug_concept_id
    WHERE ancestor_concept_id IN (165233183, 869945919)
    ORDER BY person_id, started, treated
), included AS ( -- with a year of history before it
    SELECT f.person_id, started, treated, gender_concept_id,
           LEAST(GREATEST(EXTRACT(YEAR FROM started) - year_of_birth, 0), 100) AS age,
           LEAST(observation_period_end_date, DATE '2026-12-31') AS observed_until
    FROM first_fill f
    JOIN person p ON p.person_id = f.person_id
    JOIN observation_period o ON o.person_id = f.person_id AND started BETWEEN observation_period_start_date AND observation_period_end_date
    WHERE started >= GREATEST(observation_period_start_date, DATE '2024-01-01') + 365
), recorded AS (
    SELECT person_id, condition_start_date AS diagnosed, ancestor_concept_id AS family
    FROM condition_occurrence JOIN concept_ancestor ON descendant_concept_id = condition_concept_id
)
SELECT person_id, treated, age, gender_concept_id,
       EXISTS (SELECT 1 FROM recorded d WHERE d.person_id = s.person_id AND family = 730263503 AND diagnosed < started) AS disease_4,
       EXISTS (SELECT 1 FROM recorded d WHERE d.person_id = s.person_id AND family = 327888975 AND diagnosed < started) AS disease_8,
       EXISTS (SELECT 1 FROM recorded d WHERE d.person_id = s.person_id AND family = 999256271 AND diagnosed < started) AS disease_12,
       EXISTS (SELECT 1 FROM recorded d WHERE d.person_id = s.person_id AND family = 596881743 AND diagnosed < started) AS disease_16,
       EXISTS (SELECT 1 FROM recorded d WHERE d.person_id = s.person_id AND family = 194507215 AND diagnosed < started) AS disease_20,
       EXISTS (SELECT 1 FROM recorded d WHERE d.person_id = s.person_id AND family = 865874511 AND diagnosed < started) AS disease_24,
       COALESCE(onset, observed_until) - started AS days, onset IS NOT NULL AS had_outcome
FROM included s,
     LATERAL (SELECT MIN(diagnosed) AS onset FROM recorded d
              WHERE d.person_id = s.person_id AND family = 699147311 AND diagnosed > started AND diagnosed <= observed_until) outcome
