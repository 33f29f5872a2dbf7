"""Small steps for cases about jobs that wait and answers that are free."""

import datetime
import json
import time

from lab import write


def day(n, start="2026-01-01"):
    return str(datetime.date.fromisoformat(start) + datetime.timedelta(n))


def until(test, seconds=30):
    deadline = time.time() + seconds
    while not (result := test()) and time.time() < deadline:
        time.sleep(0.25)
    return result


def declare(cluster, schema, verb="create", *flags):
    return cluster.cli("dataset", verb, write(schema["name"] + ".yaml", json.dumps(schema)), *flags)


def csv(name, header, rows):
    return write(
        name,
        header + "\n" + "".join(",".join("" if v is None else str(v) for v in row) + "\n" for row in rows),
    )


def load(cluster, dataset, header, rows, first, last, *flags, **more):
    days = ["--from", first, "--to", last] if first else []
    return cluster.cli("load", dataset, csv("rows.csv", header, rows), *days, *flags, **more)


def ask(cluster, token, name, sql, first, last, wait=10, **more):
    """Sends a job that may be free, again while its outcome is unknown."""
    return cluster.decided_job(
        token, name, sql, first, last, wait=wait, seconds=more.pop("seconds", 30), **{"reuse": True, **more}
    )[1]


def fetch(cluster, token, name, wait=0, node=0):
    return cluster.http("GET", f"/v1/jobs/{name}?wait={wait}", token, node=node, timeout=wait + 20)[1]


def reserve_first_day(cluster, part, member):
    """Creates the project "study" on the dataset "visits"."""
    days, terms = ["--from", day(0), "--to", day(0)], ["--approval", "IRB 1", "--ends", "30d"]
    cluster.cli(
        "project",
        "create",
        "study",
        "--dataset",
        "visits",
        *days,
        "--part",
        part,
        "--members",
        member,
        *terms,
    )
