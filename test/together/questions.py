"""What analysts ask. Each query shows its keys first, and is also valid in DuckDB."""

import random

import model

# A query, and excerpts of it.
PLAIN = [
    [
        "SELECT facility, COUNT(*) FROM @visits GROUP BY facility",
        "SELECT COUNT(*) FROM @visits WHERE facility = '{facility}'",
        "SELECT facility, COUNT(*) AS n FROM @visits GROUP BY 1 ORDER BY n DESC LIMIT 3",
        "SELECT facility, COUNT(*) * 2 FROM @visits WHERE facility IN ('{facility}', 'F1') GROUP BY 1",
    ],
    [
        "SELECT facility, kind, SUM(cost) FROM @visits GROUP BY 1, 2",
        "SELECT kind, facility, SUM(cost) FROM @visits GROUP BY 1, 2 HAVING SUM(cost) > 100",
        "SELECT facility, SUM(cost) FROM @visits WHERE kind = '{kind}' GROUP BY 1",
        "SELECT SUM(cost) FROM @visits WHERE kind = '{kind}' AND facility = '{facility}'",
    ],
    [
        "SELECT test, COUNT(*), AVG(value) FROM @labs GROUP BY test",
        "SELECT AVG(value), COUNT(*) FROM @labs WHERE test = '{test}'",
    ],
    [
        "SELECT facility, COUNT(DISTINCT patient_id) FROM @visits GROUP BY 1",
        "SELECT COUNT(DISTINCT patient_id) FROM @visits WHERE facility = '{facility}'",
    ],
    ["SELECT day, COUNT(*) FROM @visits WHERE facility = '{facility}' GROUP BY day"],
    ["SELECT kind, COUNT(*) FROM @visits WHERE facility = '{facility}' GROUP BY kind"],
    ["SELECT COUNT(*) FROM @visits WHERE cost BETWEEN {digit} AND {digit} + 1"],
    [
        "SELECT code, COUNT(*) FROM @visits WHERE code IN (SELECT descendant_concept_id"
        " FROM @concept_ancestor WHERE ancestor_concept_id = 10 + {digit} % 3) GROUP BY 1"
    ],
    [
        "SELECT concept_name, COUNT(DISTINCT patient_id) FROM @visits JOIN @concept_ancestor"
        " ON descendant_concept_id = code JOIN @concept ON concept_id = ancestor_concept_id GROUP BY 1"
    ],
    ["SELECT SUM(value) FROM @labs WHERE test = '{test}'"],
    ["SELECT COUNT(DISTINCT patient_id) FROM @visits"],
    [
        "SELECT COUNT(DISTINCT v.patient_id) FROM @visits v JOIN @labs l ON l.patient_id = v.patient_id"
        " AND l.day BETWEEN v.day AND v.day + 7 WHERE facility = '{facility}'"
    ],
    [
        "SELECT kind, COUNT(DISTINCT patient_id) FROM @visits"
        " WHERE patient_id NOT IN (SELECT patient_id FROM @labs WHERE test = '{test}') GROUP BY kind"
    ],
    [
        "SELECT n > 2, COUNT(*) FROM (SELECT COUNT(*) AS n FROM @visits GROUP BY patient_id) each_patient"
        " GROUP BY 1"
    ],
    ["SELECT sex, COUNT(DISTINCT patient_id) FROM @visits JOIN @patients USING (patient_id) GROUP BY sex"],
    [
        "SELECT COUNT(*) FROM @labs l LEFT JOIN @patients p USING (patient_id)"
        " WHERE p.born IS NULL OR l.day - p.born > 20000"
    ],
]

# These need a range that begins on 1 January.
MEMBERS = [
    [
        "SELECT sex, COUNT(*) FROM @patients WHERE patient_id IN (SELECT patient_id FROM @enrolment"
        " WHERE start_date <= DATE '{last}' AND (end_date IS NULL OR end_date >= DATE '{last}')) GROUP BY sex"
    ],
    ["SELECT plan, COUNT(DISTINCT patient_id) FROM @enrolment GROUP BY plan"],
    ["SELECT COUNT(*) FROM @enrolment WHERE plan = '{plan}'"],
    [
        "SELECT COUNT(DISTINCT patient_id) FROM @visits v WHERE EXISTS (SELECT 1 FROM @enrolment e"
        " WHERE e.patient_id = v.patient_id AND v.day BETWEEN start_date AND COALESCE(end_date, v.day))"
    ],
]

# At the end these are asked with almost no noise.
LAST_COST = 1500
LAST_WORD = [
    "SELECT day, facility, COUNT(*), SUM(cost) FROM @visits GROUP BY 1, 2",
    "SELECT day, test, COUNT(*), SUM(value) FROM @labs GROUP BY 1, 2",
    "SELECT sex, COUNT(DISTINCT patient_id) FROM @labs JOIN @patients USING (patient_id) GROUP BY sex",
    "SELECT plan, COUNT(DISTINCT patient_id) FROM @enrolment GROUP BY plan",
]


def draw(dataset: str, newest: str) -> list[dict[str, str]]:
    """Requests over the same days, of which the later ones may be free."""
    family = random.choice(PLAIN + MEMBERS)
    last = random.choice([newest, newest, random.choice(model.days(model.FIRST_FED_DAY, newest))])
    oldest = model.after(model.FIRST_FED_DAY, -random.choice([0, 0, 0, 0, 2, 7]))  # it may be retired
    first = max(model.after(last, -random.choice([0, 6, 6, 29, 29, 100])), oldest)
    if family in MEMBERS:
        first, last = model.NEW_YEAR, max(last, model.NEW_YEAR)
    values = {"facility": model.FACILITIES, "kind": model.KINDS, "test": model.TESTS, "plan": model.PLANS}
    blanks = {name: random.choice(choices) for name, choices in values.items()}
    blanks |= {"digit": random.randrange(9), "last": last}
    return [
        {"sql": sql.format(**blanks).replace("@", dataset + "."), "from": first, "to": last} for sql in family
    ]


def rate(dataset: str) -> dict[str, str]:
    """A statistic, and a plain query that gives its events and its person-years, but not its rate."""
    rows = (
        f"(SELECT LEAST(SUM(cost), 30) AS days, COUNT(*) > {random.randrange(3)} AS event"
        f" FROM {dataset}.visits GROUP BY patient_id) each_patient"
    )
    return {
        "sql": f"SELECT COUNT(*) FILTER (WHERE event), SUM(days) / 365.25, NULL FROM {rows} WHERE days >= 0",
        "as_sent": f"SELECT * FROM incidence_rate({rows}, time => days, event => event)",
    }
