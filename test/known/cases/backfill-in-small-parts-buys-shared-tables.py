"""A shared table is declared with --days 1 before the first load, and a backfill's whole second part pays.

Trigger: that part has under 28 days, so it is taken for the end of the history
(journal/bugs/table-declared-before-the-first-load-ignores-days.md).

In the control it has 28.
"""

from defaults_steps import category, csv, day, days
from lab import CONTROL, Cluster, verdict
from steps import balance, until

FIRST, PART = "2020-01-01", 28 if CONTROL else 7
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"sex": category("F", "M")})
c.cli("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", 1, "--days", 1)


def load_part(number):
    """Returns the part's days, once the newest has paid."""
    part = [day(number * PART + n, FIRST) for n in range(PART)]
    rows = [(number * PART + n + 1, date, "F") for n, date in enumerate(part)]
    c.cli("load", "visits", csv("patient_id,visit_date,sex", rows), *days(part[0], part[-1]))
    assert until(lambda: balance(c, part[-1])["spent"], 300)
    return part


load_part(0)
older = load_part(1)[:-1]
paid = until(lambda: [date for date in older if balance(c, date)["spent"]], 3 if CONTROL else 300)
verdict(not paid, f"besides its newest day, {len(paid)} days of a backfill's part of {PART} have paid")
