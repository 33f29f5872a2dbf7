# Two needless stops of loads

**Found by** a tester of loads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lost table of patients refused a file with every patient. | The sources' totals each count a patient whom both sent. | The rows that their last loads left waiting are taken off. | `TestALostTableOfPatientsNeedsOneRowOfThoseWhomTwoSourcesSent` |
| After an update added a column, `--resume` called its own ID mistyped. | The ID hashed the size of the coded rows. | It hashes the files, or a pipe's counts of rows. That refused the IDs of 0.4.0, until a tester noticed. | `TestALoadIsResumedAfterAnUpdate`, `TestAnIDThatRelease040PrintedIsResumed` |
