# Several sources' rows could not be restored together

**Found by** a tester of loads, in 0.6.0.

| How it showed | Cause | Fix |
|---|---|---|
| Two hospitals each had a visit 1, and no flags restored their lost day. | A key is unique within a source, but a restore was checked as one source's file. | In a restore, two patients may have the same key. `--with` also takes a source with the shared IDs, for the same patient and key. The nodes compare no keys within such a load if the table has several senders. |
| No `--rows` fitted a load with `--with`. | Each file was held to the same number. | It is the sum over all files. |

**Cost.** The first fix needs release 7 on every node. Restored rows have no source, so `--correct` stops at a key that two of them share. Load their day again with `--restore all`.

**Test.** `TestOneLoadTakesSeveralSourcesRowsWithTheSameKeys`.
