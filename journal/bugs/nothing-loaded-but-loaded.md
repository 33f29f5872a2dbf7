# "Nothing was loaded" after the day had been replaced

Found by a trial of leads in the tools, with Ctrl-C during a partition.

**Cause.** As for [the doubled append](load-appends-twice.md): a node's own `load_incomplete` made the client forget a commit that had gone through. The client also took any other 4xx, such as a gateway's, for a no.

**Fix.** After a commit is sent, the client says "nothing was loaded" only on [the catalog's refusal](../deciding-a-load.md). `TestNoNodeRefusesALoadThatAnotherCommits` and `TestALoadWhoseOutcomeIsUnknownCanBeResumed` show it.
