"""A count of patients by a category of five values that is not nullable must keep its wide charge beside the
group for NULL. Otherwise each day that it reads pays 40 times as much. Quotes only.

The control adds IS NOT NULL.
"""

import json

import lab

FIRST, LAST = "2026-01-01", "2026-03-31"
cluster = lab.Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")
schema = {
    "name": "v",
    "cap": {"rho": 10},
    "unlock": "immediate",
    "day": {"column": "day"},
    "unit": {
        "column": "patient_id",
        "days_per_year": 100,
        "burst": 10,
        "rows_per_day": 2,
        "patient_share": 0.5,
    },
    "columns": {"region": {"type": "category", "values": list("ABCDE")}},
}
cluster.cli("dataset", "create", lab.write("s.yaml", json.dumps(schema)))
cluster.cli(
    "load", "v", lab.write("v.csv", f"patient_id,day,region\n1,{FIRST},A\n"), "--from", FIRST, "--to", LAST
)


def cost(where: str) -> float:
    sql = f"SELECT region, COUNT(DISTINCT patient_id) FROM v {where} GROUP BY region"
    status, quote = cluster.http(
        "POST", "/v1/quote", ada, {"sql": sql, "from": FIRST, "to": LAST, "error": "50"}
    )
    assert status == 200, quote
    return float(quote["cost"])


least = cost("WHERE region IS NOT NULL")
usual = least if lab.CONTROL else cost("")
lab.verdict(usual < 2 * least, f"a day pays {usual}, and {least} with IS NOT NULL")
