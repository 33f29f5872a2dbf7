#!/usr/bin/env python3
"""A change in plain HTTP, without `change` and `seen`, undoes a newer one if it is delivered late.

Its bytes are those of a new request, so nothing can tell the two apart while its connection stays open.
"""

from lab import Cluster, verdict

PATH = "/v1/datasets/visits/policy"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}})


def confirm(limit: int) -> None:
    for _ in range(20):
        if c.http("PATCH", PATH, body={"default_limit": limit})[0] == 200:
            return
    raise RuntimeError("the policy could not be changed")


confirm(5)
confirm(0)
confirm(5)  # the first try, which a proxy has held back
limit = c.http("GET", PATH)[1]["default_limit"]
verdict(limit == 0, f"the last limit that the steward confirmed is 0, and the policy says {limit}")
