# In a partition, one append stored its rows twice

Found by a trial of the clients. With `--repeats keep`, some days counted 200 after "Loaded 100 rows" and exit 0.

**Cause.** The commit succeeded and got 503 `not_in_force`. Its repeat went to a node that could not hear the catalog, which said `load_incomplete`, so the client began again on top of its own rows.

**Fix.** [Only the catalog refuses a commit](../deciding-a-load.md). `TestNoNodeRefusesALoadThatAnotherCommits` and `TestALoadIsDecidedOnceAndNeverOverALaterOne` show it.
