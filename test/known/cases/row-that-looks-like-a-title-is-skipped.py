"""One row above a file's header is taken for a title if it lacks a column, and has another."""

from lab import Cluster, verdict, write

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"kind": {"type": "category", "values": ["stay"]}})
file = write("v.csv", f"x,1,{DAY}\npatient_id,visit_date,kind\n2,{DAY},stay\n")
if c.cli("load", "visits", file, "--from", DAY, "--to", DAY, check=False).returncode:
    verdict(True, "the load stops")
rows = c.decided_job(c.admin, "j", "SELECT COUNT(*) FROM visits", DAY, DAY, rho=1000)[1]["rows"]
verdict(rows == [[2]], f"2 rows count {rows}")
