# A hand-over shows another source's patients

**Open.** The manual's steps now avoid it.

**Found by** a tester of the clients.

**How it showed.** North sent a table of patients with no source, and south's other rows of the same patients waited behind those. North took a name, and its table was handed over. Queries then saw south's rows, and north's corrections never showed.

**Cause.** When a shown row goes, `promote` takes the waiting row of the source that was named first, and that was south.

**Why it is open.** The fix is to prefer a waiting row that equals the deleted one. But every replica of a bucket applies each load by itself, beside nodes of 0.6.0 and again from the vault, so that takes a new rule in a load's stored entry.
It was found after this release's formats were closed, and was not tried.

**Test.** `test/known/cases/handover-shows-another-sources-patients.py`. Its control takes the manual's steps.
