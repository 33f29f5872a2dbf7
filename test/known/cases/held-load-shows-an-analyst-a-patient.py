#!/usr/bin/env python3
"""A token sends one made-up row, and an analyst sees for free whether that patient has a visit then."""

from lab import Cluster, verdict
from privacy_pairs import create, loads, source_token

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
analyst = c.user("ada")
others = [(patient, DAY, "C00") for patient in range(1, 301)]
listed = {}
for name, rows in ("present", [*others, (777, DAY, "C01")]), ("absent", others):
    create(c, name)
    assert loads(c, name, rows, DAY, DAY)
    c.cli("source", "declare", name, "--all", "--ids", "shared")
    assert loads(c, name, [(777, DAY, "C02")], DAY, DAY, token=source_token(c, name))
    status, sources = c.http("GET", f"/v1/datasets/{name}/sources", analyst)
    assert status == 200, sources
    listed[name] = DAY in str(sources)
assert listed["absent"], listed
verdict(listed["present"], f"by the patient's presence, the source has loaded the day: {listed}")
