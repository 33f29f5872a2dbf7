"""Under a drafted schema, a day after today existed only if it had a row, so a quote showed its one patient.

Trigger: a load whose --to is after today, where one patient has the only rows. The control loads past days.
"""

import subprocess
from datetime import UTC, datetime, timedelta

from lab import BIN, CONTROL, Cluster, verdict, write
from privacy_pairs import can_quote

first = datetime.now(UTC).date() - timedelta(30 if CONTROL else 0)
last = first + timedelta(3)
others = [(n, first) for n in range(1, 301)]
patient = [(7777, first + timedelta(n)) for n in range(1, 4)]

c = Cluster(nodes=1, replicas=1)
analyst, seen = c.user("ada"), {}
for name, rows in (("present", others + patient), ("absent", others)):
    file = write(name + ".csv", "patient_id,visit_date\n" + "".join(f"{p},{d}\n" for p, d in rows))
    drafted = subprocess.check_output([BIN, "dataset", "draft", file], text=True)
    c.cli("dataset", "create", write(name + ".yaml", drafted))
    c.cli("load", name, file, "--from", first, "--to", last, check=False)
    seen[name] = [can_quote(c, analyst, name, day) for day in (first, last)]

verdict(seen["present"] == seen["absent"], f"whether the first and the last day can be quoted: {seen}")
