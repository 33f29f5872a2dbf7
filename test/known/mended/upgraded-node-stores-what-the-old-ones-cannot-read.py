"""Two nodes of three are upgraded, and one of them leads. The node of 0.6.0 then tells an analyst that they
have spent nothing on most of the days that they paid for. And a node that goes back to 0.6.0 panics at each
start, though docs/operator.md allows that until the last node has restarted.

Cause: Shard.Savepoint in internal/ledger/state/shard.go made the accounts compact on a sign that every
cluster has had since 0.5.0.

The control upgrades no node.
"""

# known: needs 0.6.0

from lab import BIN, CONTROL, verdict
from upgrade_site import PREVIOUS, Site, days, schema, until

COUNT, YEAR = "SELECT COUNT(*) FROM visits", days("2025-01-01", 365)

site = Site(PREVIOUS, 3, "--shards", 1)
site.healthy()
site.create(schema({"age": {"type": "integer", "min": 0, "max": 110}}))
site.load("visits", "patient_id,visit_date,age", [(1, YEAR[0], 30)], YEAR[0], YEAR[-1])
ann = site.user("ann")


def restart(*nodes: int, binary: str = PREVIOUS if CONTROL else BIN) -> None:
    for node in nodes:
        site.stop(node)
        site.start(node, binary)
        site.healthy()


def balances(node: int) -> list[dict[str, float]]:
    status, reply = site.http("GET", "/v1/datasets/visits/budget", ann, node=node)
    return reply["blocks"] if status == 200 else []


restart(1, 2)
ranges = [(YEAR[0], YEAR[-1])] + [(day, day) for day in YEAR[:40]]  # so many that the notes are posted
for number, (first, last) in enumerate(ranges):
    assert site.job(f"count-{number}", COUNT, first, last, ann, rho=1)[0] == 200
restart(1, 2)
restart(3, binary=PREVIOUS)
shown = until(lambda: balances(3))
assert shown
unpaid = sum(block["mine"] == 0 for block in shown)

site.stop(2)
site.start(2, PREVIOUS)
assert until(lambda: site.processes[2].poll() is not None or balances(2), 120)
serves = site.processes[2].poll() is None
fate = "serves" if serves else "exits"
verdict(unpaid == 0 and serves, f"the old node shows no spend on {unpaid} paid days; going back, one {fate}")
