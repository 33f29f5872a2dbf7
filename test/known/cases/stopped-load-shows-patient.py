#!/usr/bin/env python3
"""A free quote shows that one patient has a code which the schema lacks, since that stops the load."""

from lab import Cluster, verdict, write
from privacy_pairs import can_quote

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
analyst = c.user("ada")
others = "patient_id,visit_date,code\n" + "".join(f"{patient},{DAY},A\n" for patient in range(1, 301))
is_loaded = {}
for name, text in ("present", others + f"777,{DAY},B\n"), ("absent", others):
    c.create(name, {"code": {"type": "category", "values": ["A"]}})
    c.cli("load", name, write("v.csv", text), "--from", DAY, "--to", DAY, check=False)
    is_loaded[name] = can_quote(c, analyst, name, DAY)
assert is_loaded["absent"], is_loaded
verdict(is_loaded["present"], f"by the patient's presence, a quote finds the day loaded: {is_loaded}")
