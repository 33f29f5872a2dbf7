"""A project's view names a hidden column, with one of its codes, only in a WINDOW that no function uses.
A member from whom that column is hidden is shown the definition, and may query the view.

In the control, a function uses the window.
"""

import clients_pg as pg
import lab

cluster = lab.Cluster(nodes=1, replicas=1)
ada, bob = cluster.user("ada"), cluster.user("bob")
pg.declare(
    cluster,
    "h",
    {"visits": {"sex": pg.SEX, "diagnosis": {"type": "category", "values": ["B20.SECRET", "J45"]}}},
)
pg.load(cluster, "h", "visits", "day,sex,diagnosis", {f"{pg.DAY},F,J45": 50})
pg.project(cluster, "study", "h", "ada,bob")
cluster.cli("dataset", "access", "h", "--table", "visits", "--column", "diagnosis", "--user", "bob")
used = ", ROW_NUMBER() OVER w AS n" if lab.CONTROL else ""
window = "w AS (PARTITION BY patient_id ORDER BY diagnosis = 'B20.SECRET')"
view = f"CREATE VIEW c AS SELECT patient_id, sex{used} FROM visits WINDOW {window}"
cluster.cli("query", view, "--project", "study", token=bob)
shown = cluster.cli("view", "show", "c", "--project", "study", token=ada, check=False).stdout
lab.verdict("SECRET" not in shown, "ada is shown: " + shown.strip())
