"""North sends a table of patients with no source, and south's rows of the same patients wait behind those.
North takes a name, and a steward deletes the unnamed rows to hand the table over. Queries then see south's
rows, and north's corrections never show.

Cause: the source that was named first takes over. The control deletes south's rows first and loads them
again, as docs/loading.md says.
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
    seen = "patient_id IN (SELECT patient_id FROM visits)"
    return groups(c, f"SELECT plan, COUNT(*) FROM patients WHERE {seen} GROUP BY 1", DAY)


load("a")
visits = csv("patient_id,visit_date,kind", [(p, DAY, "er") for p in everybody])
c.cli("load", "health", visits, "--table", "visits", *days(DAY))
c.cli("source", "declare", "health", "south", "--ids", "shared")
load("b", "--source", "south", "--beside-unnamed")
before = shown()
c.cli("source", "declare", "health", "north", "--ids", "shared")
load("a", "--source", "north", "--repeats", "skip")
if lab.CONTROL:
    load("a", "--source", "south", "--delete", "--repeats", "skip")
load("a", "--delete", "--repeats", "skip")
if lab.CONTROL:
    load("b", "--source", "south")
after = shown()
load("c", "--source", "north", "--correct")
corrected = shown()
lab.verdict(
    (before, after, corrected) == ({"a": 100}, {"a": 100}, {"c": 100}),
    f"before {before}, after the hand-over {after}, after north's correction to c {corrected}",
)
