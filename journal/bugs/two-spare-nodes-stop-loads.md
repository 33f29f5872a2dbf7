# Without two of five nodes, no load worked and no answer was stored

Found by a trial of the operator's tools, with zones of 3, 1 and 1 nodes, of which status says that any two nodes can be spared.

**Cause.** With three zones a write had to reach two, although here the large zone alone holds every majority.

**Fix.** A write needs two zones only if the nodes outside any one zone could make a majority. `TestALayoutSaysWhatItSurvives` shows it.

**Cost.** In such a layout, losing the large zone can lose the newest answers and blocks. It freezes the ledger in any case, and status warns of that.
