# The query page needed every shard while the catalog was away

**Found by** a trial of clients and answers. With the catalog and one of two shards down, a job on the other shard's days ran, but a new tab never showed the form.

**Cause.** The page waited for the list of datasets, which it uses only for its first draft and its help.

**Fix.** If a shard keeps that list from being read, the page opens without it.

**Test.** `TestOutages/opens-while-the-datasets-cannot-be-listed`.
