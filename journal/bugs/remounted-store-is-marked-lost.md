# A store that was remounted was marked as lost

**Found by** a tester of the vault (`remounted-store-is-marked-lost`).

**How it showed.** A folder's storage was away for a few seconds. About every second time it was then labelled as lost, so the failure of another store stopped jobs and restores.

**Cause.** The catch-up judged the store by the last reading of its label, from while it was away, and by its mount point as it was now. It then overwrote the sound label that it found.

**Fix.** The label is read again first, and an emptied store's new label is written only where there is none. A revival also reads the label again before it raises the store's life.

**Test.** `TestAStoreThatIsBackIsNotMarkedLostForHavingBeenAway`.
