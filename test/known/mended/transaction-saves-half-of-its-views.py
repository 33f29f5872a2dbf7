"""`psql --single-transaction -f` replaces two views, and the first statement has a typing error.
PostgreSQL saves neither. Ration saves the second, so the study then reads one old view and one new one.

In the control, the error is in the second statement.
"""

import subprocess
from urllib.parse import urlsplit

import clients_pg as pg
import lab

cluster = lab.Cluster(nodes=1, replicas=1)
ada = cluster.user("ada")
pg.declare(cluster, "h", {"visits": {"sex": pg.SEX}})
view = "CREATE OR REPLACE VIEW {} AS SELECT patient_id FROM visits WHERE {} = '{}';\n".format
pg.must(pg.connect(cluster, "ada", ada), view("cases", "sex", "F") + view("controls", "sex", "F"))
first, second = ("sex", "sx") if lab.CONTROL else ("sx", "sex")
script = lab.write("study.sql", view("cases", first, "M") + view("controls", second, "M"))
address = urlsplit(cluster.nodes[0]["postgres"])
url = f"postgresql://ada:{ada}@{address.hostname}:{address.port}/ration"
subprocess.run(["psql", "-X", "--single-transaction", "-f", script, url], capture_output=True, check=True)
new = [name for name in ("cases", "controls") if "'M'" in cluster.cli("view", "show", name, token=ada).stdout]
lab.verdict(new == [], f"the failed transaction has replaced {new}")
