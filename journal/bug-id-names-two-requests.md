# One ID can name two charged requests

**Found by** [the simulation](simulation.md), and shown on real processes by a tester's checker of histories.

**How it shows.** The shard with an analyst's index and her answered job loses its majority. She sends that job's ID for days of another shard, and is charged where she should get 409.

**Cause.** A job may depend on no shard but its own, so its home goes ahead when no shard in reach knows the ID.

**Open.** [Asking every shard in reach](binding.md) narrowed it. Nothing more was tried: closing it would stop an analyst's jobs on sound shards whenever her index is away.

**Test.** `test/known/cases/id-names-two-requests.py`, which is expected to fail.
