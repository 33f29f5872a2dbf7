# A folder's file had its `CD4%` read as the count

Found by a trial of the fixes to loading. One file had `CD4` and `CD4%`, and the next only `CD4%`.

**Cause.** The fix for [headers that differ in a sign](missing-header-read-from-its-twin.md) let the first file choose, where it had been refused. The second then matched loosely.

**Fix.** A plain name that fits two headers is refused again, and a source that is spelled out must agree in `#` and `%`. `TestSignsTellHeadersApart` shows it, and so does the trial's script on a cluster.

**Cost.** A plain name still reads a lone `CD4%`, since drafts of 0.2.0 rely on that. `HbA1c (%)` is refused for `source: HbA1c`; [sparing it](percent-in-brackets-beats-count.md) was undone.
