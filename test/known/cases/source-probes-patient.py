#!/usr/bin/env python3
"""A source's token learns whether another source saw a patient, from whether a made-up file loads.

The file loses exactly the 200 rows that are always allowed, and one more if the patient's day is full.
"""

import json

from lab import Cluster, verdict, write

DAY = "2020-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}})
c.cli("source", "declare", "visits", "--all", "--ids", "shared")
added = c.cli("user", "add", "feed", "--role", "source", "--dataset", "visits", "--source", "north", "--json")


def passes(source: str, patients: list[int], token: str) -> bool:
    file = write(
        "v.csv",
        "patient_id,visit_date,age\n" + "".join(f"{p},{DAY},{i % 99}\n" for i, p in enumerate(patients)),
    )
    return (
        c.cli(
            "load", "visits", file, "--from", DAY, "--to", DAY, "--source", source, token=token, check=False
        ).returncode
        == 0
    )


assert passes("south", [1], c.admin)
outcomes = [
    passes("north", [patient, *range(101, 301), *range(101, 301)], json.loads(added.stdout)["token"])
    for patient in (1, 2)
]
verdict(
    outcomes[0] == outcomes[1],
    f"for a patient whom south saw, and one whom it didn't, the file passes: {outcomes}",
)
