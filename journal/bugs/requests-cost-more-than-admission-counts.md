# Requests cost far more memory than admission counted

**Found by** a tester of limits.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 6,500 polls of a running job with long views ended a node of 4 GiB. | A job's text counted only while it waited for budget. | It counts in every state. A poll with no room gets 503 `finishing`. The node peaked at 1,564 MiB. | `polls-of-a-running-job-exhaust-memory` |
| Three ATLAS definitions of 8 MiB ended a node. | They were compiled outside admission, with no bound on their objects. | Objects are counted before any is decoded, and compiling takes a planner's place. | `TestWhatCannotBeCompiledIsRefusedByName` |
| Fifteen lists of 60 datasets ended a node. | Each reply of 130 MiB was built whole, and counted as 1 MiB. | It is sent one schema at a time, with memory reserved for the largest. | `lists-of-datasets-exhaust-a-node` |
| An erasure of 999,000 IDs always got 429 on a node of 1 GiB. | Its body alone counted as more than a user's share. | One body counts as at most two fifths of the pool, so it can come alone. | `TestABodyOfAnySizeCanComeAloneButNotTwice` |

The two scripts are in `test/known/mended`. They need a machine to themselves, so they run only with `-large`.

**Cost.** The list of datasets has no `Content-Length`.

**Those 60 schemas took 2.5 GB of an idle node.** Half of it was their code lists, which a node decoded once for its copy of the catalog and once for its replica.
A process now keeps equal lists once (`TestTwoViewsKeepAnEqualCodeListOnce`). With 20 of those schemas its heap fell from 491 MB to 241, and its resident memory from 909 MB to 472, in one run each.
Datasets with different lists save half as much. Replaying 120 updates of 74,000 codes took 3.4 s for 3.0.

**Later,** [a trial of every route](../largest-inputs.md) bounded all schemas together, and replaced the reservation for a list by a stream.
