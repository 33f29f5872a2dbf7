"""A project of ann and bob on a small synthetic OMOP dataset."""

import re
import subprocess

from lab import BIN, TMP, Cluster

FIRST, LAST = "2025-01-01", "2026-12-31"


def omop():
    """Returns the cluster and the two tokens."""
    cluster, folder = Cluster(nodes=1, replicas=1), TMP / "cdm"
    synth = f"synth omop --from {FIRST} --days 730 --patients 2000 --rows 40000 --users 0.5 --out"
    subprocess.run([BIN, *synth.split(), folder], check=True, capture_output=True)
    draft = subprocess.run(
        [BIN, "dataset", "draft", "--omop", folder], check=True, capture_output=True, text=True
    ).stdout
    draft = re.sub(
        r"(?m)^cap:.*$", "cap: {rho: 1000000}\nunlock: immediate", re.sub(r"(?m)^unlock:.*\n", "", draft)
    )
    (folder / "schema.yaml").write_text(draft)
    cluster.cli("dataset", "create", folder / "schema.yaml")
    cluster.cli("load", "omop", folder, "--from", FIRST, "--to", LAST)
    ann, bob = cluster.user("ann"), cluster.user("bob")
    cluster.cli(
        *("project", "create", "study", "--dataset", "omop", "--from", FIRST, "--to", LAST, "--part", "0.5"),
        *("--members", "ann,bob", "--approval", "IRB 1", "--ends", "30d"),
    )
    return cluster, ann, bob
