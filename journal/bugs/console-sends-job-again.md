# The console sent a job again after the analyst had moved on

**Found by** a trial of the console. A node was killed before Run. The analyst asked at another node, as the page advised, and when the first came back both jobs were
charged. And a Cancel with no majority said "Trying again", while it was the job that was sent again.

**Cause.** The page repeated the `PUT` for as long as it was open, also for a job that was already queued. A cancellation was tried once. Any 4xx, a gateway's too, was taken for the job's end.

**Fix.** Only a reply that names the job is a verdict (`verdict.js`). Anything else shows as an unknown outcome, with the ID and a Cancel button. A click sends the job again only to a node
that answers 429 or 503, and for 20 seconds. After that the page only reads, and Run sends the same ID. A cancellation is repeated until the job has ended, on other pages too.

Not sending again is not enough: a copy may lie at a paused node. So the links to other nodes carry the ID, and Run there cancels it first.

**Cost.** If the network drops just as Run is clicked, the analyst must click again. Who types another node's URL by hand carries no ID there.

**Test.** `TestOutages`. Two of the trial's rows were mended already: a job sent on returning to the page, and a slow job's answer beside the next form. It covers both.
