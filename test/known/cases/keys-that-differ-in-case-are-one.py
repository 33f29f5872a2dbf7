"""A patient's second visit has a key that differs from the first's only in case, and --correct replaces that.

Cause: IDs are folded, so these loads are byte for byte those of a sender who spells one key in two ways. The
control gives --exact-ids.
"""

from lab import CONTROL, Cluster, verdict, write

DAYS = "2020-12-01", "2020-12-02"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"visit_id": {"type": "id"}}, key="visit_id")
for day, key in zip(DAYS, ("0015g00000AbcDe", "0015g00000AbcDE"), strict=True):
    file = write("v.csv", f"patient_id,visit_date,visit_id\n1,{day},{key}\n")
    c.cli("load", "visits", file, "--from", DAYS[0], "--to", DAYS[1], "--correct", *["--exact-ids"] * CONTROL)
rows = c.decided_job(c.admin, "j", "SELECT COUNT(*) FROM visits", *DAYS, rho=1000)[1]["rows"]
verdict(rows == [[2]], f"2 visits count as {rows}")
