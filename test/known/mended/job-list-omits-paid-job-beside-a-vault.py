"""The list of an analyst's jobs left out a paid one, though the vault was in reach.

Six nodes hold two shards. Shard 0, which has ann's index, loses its majority, and she pays for a job on
shard 1. Shard 1 then loses its majority, and shard 0 gets its own back. In the control the index is up
when she pays. The ID is bound, as a client's is.
"""

from lab import TMP, Cluster, verdict
from steps import DAY_OF_SHARD_1
from two_shards import bound, list_job_paid_without_its_index

cluster = Cluster(nodes=6, shards=2)
cluster.cli("vault", "attach", f"file://{TMP}/vault", "--dir", cluster.dir)
verdict(*list_job_paid_without_its_index(cluster, bound("paid", DAY_OF_SHARD_1, DAY_OF_SHARD_1)))
