# One reused machine stopped every sound node

**Found by** a trial of the operator's tools. A node was added with an earlier cluster's data. The three sound nodes stopped, and their logs said to empty `data_dir`.

**Cause.** The new node spoke with the older cluster's lineage, and a node that hears an older lineage stops.

**Fix.** It now [refuses that data](../disk-owner.md) before it opens any. The message for a second founding says to move the data aside and keep it, and `cluster remove --lose` no longer says to erase the node.

**Test.** `TestANodeRefusesAnothersDataAndChangesNothing`.
