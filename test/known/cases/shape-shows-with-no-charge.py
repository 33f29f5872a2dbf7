"""An operator reads the size of a dataset's slabs, which follows its noisy count of patients. A steward
then deletes the dataset, which has spent nothing, and loads it again. Each round shows a new count.

The control loads the same number of patients both times.
"""

# known: racy
# known: slow

from defaults_steps import DAY, category, csv, days, declare, events, load
from lab import CONTROL, Cluster, verdict
from steps import until

c = Cluster(nodes=1, replicas=1)


def slab_bytes() -> float:
    lines = str(c.http("GET", "/metrics")[1]).splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("ration_slab_memory_bytes "))


sizes = []
for patients in 100, 100 if CONTROL else 20_000:
    declare(c, {"visits": events(kind=category("checkup"))})
    rows = [(n + 1, DAY, "checkup") for n in range(patients)]
    load(c, "visits", csv("patient_id,visit_date,kind", rows), *days())
    sizes.append(until(slab_bytes))
    c.cli("dataset", "delete", "health", "--yes")
    assert until(lambda: not slab_bytes())
verdict(
    sizes[1] < 3 * sizes[0], f"with nothing charged, the slabs took {sizes[0]:.0f} and {sizes[1]:.0f} bytes"
)
