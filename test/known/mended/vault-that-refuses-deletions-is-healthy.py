"""The vault's bucket begins to refuse deletions, as after an edit of its policy, and a patient is erased.

The erasure can't complete, but the status stays healthy. The control's bucket refuses nothing.
"""

import s3_lab
import vault_site
from lab import CONTROL, PORT, Cluster, verdict, write
from steps import problems, until, visits

bucket, cluster = s3_lab.Bucket(PORT + 20), Cluster()
visits(cluster)
vault_site.attach(cluster, bucket.url)
if not CONTROL:
    bucket.before = lambda method, key, request: (403, "AccessDenied") if method == "DELETE" else None
cluster.cli("erase", "visits", "--patients", write("erased.csv", "patient_id\n1\n"))


def is_complete() -> bool:
    return cluster.cli("erase", "visits", "--status", check=False).stdout.startswith("Complete")


if not until(lambda: "AccessDenied" in problems(cluster) or is_complete(), 120):
    verdict(False, f"the erasure is not complete, and the status says {problems(cluster) or 'healthy'!r}")
said = problems(cluster)
bucket.before = lambda method, key, request: None
verdict(
    until(lambda: is_complete() and not problems(cluster), 120),
    f"the status said {said or 'healthy'!r}, and with deletions allowed {problems(cluster) or 'healthy'!r}",
)
