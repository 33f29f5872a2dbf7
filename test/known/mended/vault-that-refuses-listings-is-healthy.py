"""The vault's bucket begins to refuse listings, as after an edit of its policy, and its files of rows are
then lost.

Nothing can be restored, and the check of files every 30 seconds sees nothing, but the status stays healthy.
The control's bucket refuses nothing, and gets the files again.
"""

# known: slow

import time

import s3_lab
import vault_site
from lab import CONTROL, PORT, Cluster, verdict
from steps import problems, visits

bucket, cluster = s3_lab.Bucket(PORT + 20), Cluster()
visits(cluster)
vault_site.attach(cluster, bucket.url)
time.sleep(10)
if not CONTROL:
    bucket.before = lambda method, key, request: (403, "AccessDenied") if "prefix" in request.query else None
with bucket.lock:
    lost = [key for key in bucket.files if "/segments/" in key]
    for key in lost:
        del bucket.files[key]

said, deadline = "", time.time() + 120
while not said and time.time() < deadline and not any("/segments/" in key for key in list(bucket.files)):
    time.sleep(1)
    said = problems(cluster)
time.sleep(5)
drill = vault_site.drill(cluster)
verdict(
    bool(said) or drill.returncode == 0,
    f"{len(lost)} files were lost; the status said {said or 'healthy'!r},"
    f" and the drill {vault_site.said(drill)!r}",
)
