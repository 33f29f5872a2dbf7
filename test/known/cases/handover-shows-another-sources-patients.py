"""North sends a table of patients with no source name, and south, which joined later, has other values for
the same patients. North takes a name, and a steward hands the table over. From then on queries see south's
rows, though nobody's data changed and no command says so. North's later corrections succeed, and never
show.

The control deletes south's rows before the hand-over, and loads them again afterwards.
"""

import lab
from loads_steps import category, csv, days, declare, events, groups, patients

DAY = "2026-03-01"
c = lab.Cluster(nodes=1, replicas=1)
declare(c, {"patients": patients(plan=category("a", "b", "c")), "visits": events(kind=category("er"))})
everybody = range(1, 101)
file = {plan: csv("patient_id,plan", [(p, plan) for p in everybody]) for plan in "abc"}


def load(plan, *flags):
    return c.cli("load", "health", file[plan], "--table", "patients", *flags)


def shown():
    return groups(
        c,
        "SELECT plan, COUNT(*) FROM patients WHERE patient_id IN (SELECT patient_id FROM visits) GROUP BY 1",
        DAY,
    )


load("a")
c.cli(
    "load",
    "health",
    csv("patient_id,visit_date,kind", [(p, DAY, "er") for p in everybody]),
    "--table",
    "visits",
    *days(DAY),
)


def south_joins():
    c.cli("source", "declare", "health", "south", "--ids", "shared")
    load("b", "--source", "south", "--beside-unnamed")


south_joins()
before = shown()
if lab.CONTROL:
    load("b", "--source", "south", "--delete", "--repeats", "skip")
c.cli("source", "declare", "health", "north", "--ids", "shared")
load("a", "--source", "north", "--repeats", "skip")
load("a", "--delete", "--repeats", "skip")
if lab.CONTROL:
    south_joins()
after = shown()
load("c", "--source", "north", "--correct")
corrected = shown()
lab.verdict(
    (before, after, corrected) == ({"a": 100}, {"a": 100}, {"c": 100}),
    f"before {before}, after the hand-over {after}, after north's correction to c {corrected}",
)
