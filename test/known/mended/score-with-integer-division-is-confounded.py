"""A drug does nothing, and being 65 or older confounds it. The analyst gives the true score, with the band
written as age / 65. That integer division must not be taken for a weight.

The control writes the same band as FLOOR(age / 65).
"""

import math
import random

import lab

DAY = "2026-12-01"
cluster = lab.Cluster(nodes=1, replicas=1)
flag, number = {"type": "boolean"}, {"type": "integer", "min": 0, "max": 100}
cluster.create("s", {"treated": flag, "event": flag, "age": number, "days": number})
draw, rows = random.Random(2), ["patient_id,visit_date,treated,event,age,days"]
for patient in range(1, 100001):
    age = draw.randrange(100)
    treated = draw.random() < 1 / (1 + math.exp(1 - 2 * (age // 65)))
    days = draw.expovariate(0.002 * (1 + 7 * (age // 65)))
    rows.append(f"{patient},{DAY},{treated},{days < 100},{age},{min(100, math.ceil(days))}")
cluster.cli("load", "s", lab.write("s.csv", "\n".join(rows) + "\n"), "--from", DAY, "--to", DAY)
band = "FLOOR(age / 65)" if lab.CONTROL else "(age / 65)"
sql = f"""SELECT * FROM adjusted_effect(
    (SELECT DISTINCT ON (patient_id) * FROM s ORDER BY patient_id, visit_date, treated, event, age, days),
    treatment => treated, time => days, event => event, until => 100, log_odds => -1 + 2 * {band})"""
status, job = cluster.decided_job(cluster.user("ada"), "effect", sql, DAY, DAY, rho=1, wait=30)
assert status == 200, job
ratio, ends = job["rows"][0][3], job["intervals"][0][3]
lab.verdict(abs(ratio - 1) < 0.1, f"the ratio is {ratio}, within {ends}, and the truth is 1")
