"""An OMOP database of whole lives has 2,700 patients and 400,000 rows over 110 years, in 17,000 small
files. On a node of 1 GiB, the first cohort job after the load is charged and then waits for minutes.
A node of 4 GiB needs about 40 s.

The live heap reaches its limit, so the collector runs all the time: see journal/long-history.md.

The control's second node has 4 GiB too.
"""

# known: large
# known: racy

import subprocess
import time

import history_kit
import lab

FIRST, LAST = "1910-01-01", "2019-12-31"
SQL = (
    "SELECT COUNT(DISTINCT person_id) FROM visit_occurrence v WHERE EXISTS "
    "(SELECT 1 FROM measurement m WHERE m.person_id = v.person_id "
    "AND m.measurement_date > v.visit_start_date)"
)
cdm = lab.TMP / "cdm"
size = ["--from", FIRST, "--days", "40177", "--patients", "2700", "--rows", "400000"]
subprocess.run([lab.BIN, "synth", "omop", *size, "--out", cdm], check=True, capture_output=True)
(cdm / "schema.yaml").write_bytes(
    subprocess.run([lab.BIN, "dataset", "draft", "--omop", cdm], check=True, capture_output=True).stdout
)


def first_job(name, port, memory, seconds):
    (lab.TMP / f"{name}-vault").mkdir()
    flags = ["--vault", (lab.TMP / f"{name}-vault").as_uri()]
    cluster = history_kit.Cluster(nodes=1, flags=flags, settings={"memory_mib": memory}, port=port, name=name)
    cluster.cli("dataset", "create", cdm / "schema.yaml")
    cluster.cli("load", "omop", cdm, "--from", FIRST, "--to", LAST)
    began = time.time()
    status, _ = cluster.decided_job(
        cluster.admin, "first", SQL, FIRST, LAST, wait=5, seconds=seconds, rho="0.001"
    )
    cluster.stop()
    return status, time.time() - began


status, roomy = first_job("roomy", lab.PORT, 4096, 80)
if status != 200:
    raise RuntimeError(f"the first job got {status}")
memory = 4096 if lab.CONTROL else 1024
status, small = first_job("small", lab.PORT + 10, memory, 3 * roomy)
lab.verdict(
    status == 200 or status // 100 == 4,
    f"the first job after the load took {roomy:.0f} s with 4096 MB; "
    f"with {memory} MB it had the status {status} after {small:.0f} s",
)
