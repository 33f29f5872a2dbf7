"""With reuse off, previewing a sorted view and then collecting it pays twice.

The view ranks groups by their count. At one ration.error, `SELECT * FROM ranked LIMIT 5` pays for the
whole answer, and `SELECT * FROM ranked` then pays for it again. With the view's query written out, the
two pay once. This breaks the promises that a final LIMIT makes no new job, and that a view has the price
of its query written out.

The control writes the view's query out.
"""

import lab
from clients_pg import DAY, connect, declare, load, must, paid

cluster = lab.Cluster()
declare(cluster, "clinic", {"visits": {"age": {"type": "integer", "min": 0, "max": 40}}})
cluster.cli("dataset", "policy", "clinic", "--reuse", "off")
load(cluster, "clinic", "visits", "day,age", {f"{DAY},3": 900, f"{DAY},30": 500})
ada = cluster.user("ada")
session = connect(cluster, "ada", ada, options="-c ration.error=20")
query = f"SELECT age, COUNT(*) AS n FROM visits WHERE day = '{DAY}' GROUP BY age ORDER BY n DESC"
must(session, f"CREATE VIEW ranked AS {query}")
source = f"({query}) ranked" if lab.CONTROL else "ranked"
must(session, f"SELECT * FROM {source} LIMIT 5")
must(session, f"SELECT * FROM {source}")
charges = [job["charged"] for job in paid(cluster, ada)]
lab.verdict(len(charges) == 1, f"the preview and the whole result paid {charges}")
