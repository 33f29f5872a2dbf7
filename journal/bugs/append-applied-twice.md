# An append was stored twice when a node died in its commit

Found by a trial of loading. The commit got 503 while its entry was pending. The repeat found too few copies and said `load_incomplete`, the entry then committed, and the client began again.

**Fix.** [The refusal goes through the catalog](../deciding-a-load.md), behind the pending entry. `TestNoNodeRefusesALoadThatAnotherCommits` shows both orders.
