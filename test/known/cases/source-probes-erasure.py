#!/usr/bin/env python3
"""A source's token learns whether a patient was erased, by sending their row and then the day without it."""

import json

from lab import Cluster, verdict, write

HEADER = "patient_id,visit_date,code\n"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {"code": {"type": "category", "values": ["A"]}})


def load(day: str, patients: list[int], token: str = "") -> int:
    file = write("v.csv", HEADER + "".join(f"{patient},{day},A\n" for patient in patients))
    days = ["--from", day, "--to", day]
    return c.cli("load", "visits", file, "--source", "north", *days, token=token, check=False).returncode


assert load("2020-12-01", [7, 8]) == 0
c.cli("erase", "visits", "--patients", write("erased.csv", "patient_id\n7\n"))
added = c.cli("user", "add", "feed", "--role", "source", "--dataset", "visits", "--source", "north", "--json")
token, exits = json.loads(added.stdout)["token"], []
for patient, day in (7, "2020-12-02"), (8, "2020-12-03"):
    assert load(day, [patient], token) == 0
    exits.append(load(day, [], token))
verdict(exits[0] == exits[1], f"without the erased patient and without another, the day's load exits {exits}")
