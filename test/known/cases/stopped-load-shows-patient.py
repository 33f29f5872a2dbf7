#!/usr/bin/env python3
"""A free quote shows that one patient has a code which the schema lacks, since that stops the load."""

from lab import Cluster, verdict, write

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
analyst = c.user("ada")
others = "patient_id,visit_date,code\n" + "".join(f"{patient},{DAY},A\n" for patient in range(1, 301))
statuses = {}
for name, text in ("present", others + f"777,{DAY},B\n"), ("absent", others):
    c.create(name, {"code": {"type": "category", "values": ["A"]}})
    c.cli("load", name, write("v.csv", text), "--from", DAY, "--to", DAY, check=False)
    job = {"sql": f"SELECT COUNT(*) FROM {name}", "from": DAY, "to": DAY, "rho": 0.001}
    statuses[name] = c.http("POST", "/v1/quote", analyst, job)[0]
assert statuses["absent"] == 200, statuses
verdict(statuses["present"] == 200, f"by the patient's presence, a quote of the day gets {statuses}")
