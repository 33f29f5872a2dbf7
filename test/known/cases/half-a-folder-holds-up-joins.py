"""A source's own token loads a folder, and its command is killed between the commits of two tables.
Every analyst's join of those tables then gets 503, until the source or a steward acts.

The control lets the load finish.
"""

# known: slow
# known: racy

import lab
from folder_steps import DAYS, FLAGS, FOLDER, create, export, load_until_second_commit

cluster = lab.Cluster()
create(cluster, "visits", "labs", unlock="immediate")
export(500, "visits", "labs")
cluster.cli("load", "health", FOLDER, *FLAGS, "--source", "north")
added = {"name": "north", "roles": ["source"], "dataset": "health", "source": "north"}
token = cluster.http("POST", "/v1/users", cluster.admin, added)[1]["token"]
export(600, "visits", "labs")
assert load_until_second_commit(cluster, token)[0]

sql = "SELECT COUNT(*) FROM visits WHERE patient_id IN (SELECT patient_id FROM labs)"
job = {"sql": sql, "from": DAYS[0], "to": DAYS[1], "rho": 0.1}
status, reply = cluster.http("PUT", "/v1/jobs/join?wait=20", cluster.user("ada"), job)
lab.verdict(status == 200, f"the join got {status} {reply.get('reason')}")
