# Two requests that race for an ID can both get 409

**Found by** the checker of clients' records: 20 IDs in three runs with partitions and stalls. None was charged.

**How it showed.** Both requests got 409 `id_reused` for good, and the message said to send the same request to get its answer. Neither had one.

**Cause.** A request claims its ID on the shards in reach before it becomes a job. If a fault cuts two of them short, each can leave a claim on a shard that the other needs. A claim yields only to a job.

**Fix.** Only the message is mended. It now says to use a new ID, and promises an answer only if the other request became a job.

**Open.** A shard can't drop a claim by itself, since a delayed copy of that request may yet be charged on the strength of it, and the ID would then name two charged requests.
The claim's home would first have to log that it will never take that request. That is a new message between shards, and was not tried.

**Test.** `TestKnownTwoRequestsThatRaceForAnIDAreBothRefused`, which is expected to fail. It plants the two claims.
