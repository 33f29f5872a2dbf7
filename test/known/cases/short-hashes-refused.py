#!/usr/bin/env python3
"""Short hexadecimal IDs of varying length are refused as two forms, as `1a017` might be `1a17`."""

from lab import Cluster, verdict, write

DAY = "2026-12-01"
c = Cluster(nodes=1, replicas=1)
c.create("visits", {})
file = write("visits.csv", f"patient_id,visit_date\n4ebb02c4,{DAY}\nf1dacbb,{DAY}\n")
load = c.cli("load", "visits", file, "--from", DAY, "--to", DAY, check=False)
verdict(load.returncode == 0, f"the load exited {load.returncode}: {load.stderr.strip()}")
