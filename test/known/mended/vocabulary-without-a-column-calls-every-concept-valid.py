"""A vocabulary's file of concepts has no invalid_reason. A query that leaves out the deprecated concepts,
as every imported concept set does, must be refused. It used to count them, since the column read as NULL.

The control's file has the column.
"""

from lab import CONTROL, Cluster, verdict, write
from loads_steps import ask, count, csv, day, days, declare, events


def give(concepts: str, verb: str) -> None:
    write("concept.csv", concepts)
    tables = {"visits": events(code={"type": "concept"})}
    declare(c, tables, verb=verb, more={"vocabulary": {"concept": "concept.csv"}})


c = Cluster(nodes=1, replicas=1)
whole = "concept_id,concept_name,invalid_reason\n1,a,\n2,old,D\n"
give(whole if CONTROL else "concept_id,concept_name\n1,a\n2,old\n", "create")
visits = csv("patient_id,visit_date,code", [(n, day(0), 1 + n % 2) for n in range(1, 201)])
c.cli("load", "health", visits, *days(day(0)))
valid = (
    "SELECT COUNT(*) FROM visits WHERE code IN (SELECT concept_id FROM concept WHERE invalid_reason IS NULL)"
)
reply = ask(c, valid, day(0))
if reply.get("rows", [[100]]) != [[100]]:
    verdict(False, f"it counts {reply['rows']} of 100")
give(whole.replace(",D", ","), "update")  # which builds the same file as no column did
seen = count(c, valid, day(0))
verdict(seen == 200, f"once the steward says that all are valid, it counts {seen} of 200")
