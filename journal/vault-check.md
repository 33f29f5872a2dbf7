# The vault, checked on real processes

## A fence is logged

A fence used to end with its leader's term, because a deposed leader can also find a newer head in the vault. So a fenced cluster that restarted, or elected
another leader, during a later outage spent its allowance again. Two copies of one cluster released 1.6 caps that way.

A fenced leader now proposes a note that says so, and later leaders start fenced. A leader that was merely deposed proposes that note after its successor has
committed the newer head, so it can never commit it. Only a record that the leader may replace ends a fence. The rule only ever withholds answers, so it cannot give budget back.

## The lead follows the vault

An outage was judged by the leader alone. One node with a broken mount therefore stopped all loads and changes for as long as it led the catalog, and with no allowance, all of its shards' jobs.
Followers now say whether they reach the vault. A leader that has been worse off for five seconds hands over, and a node without the vault is not preferred.
Counting such a node as slow would have been less code. But in a common outage all would count as slow, and a leader that really is slow could not hand over.
