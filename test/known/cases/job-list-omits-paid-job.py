"""The list of an analyst's jobs leaves out a paid one, and can only say that it may.

Six nodes hold two shards. Shard 0, which has ann's index, loses its majority, and she pays for a job on
shard 1. Shard 1 then loses its majority, and shard 0 gets its own back. In the control the index is up
when she pays.
"""

# known: racy

from lab import Cluster, verdict
from two_shards import list_job_paid_without_its_index

verdict(*list_job_paid_without_its_index(Cluster(nodes=6, shards=2), "paid"))
