# A code that stood twice in a list was called undeclared

Found by a trial of answers and loading, with `LEFT(dx, 3) IN ('I13', 'I50', 'I13')`. The count was right, and a note said that no row has `I13`.

**Cause.** The list keeps its repeats, and the search for the note marked only one of them as found.

**Fix.** That search drops the repeats first. The list itself stays, since which totals are shared rests on it. `TestAMisspeltValueIsNotedWhateverItsCase` shows it, and so does the trial's script on a cluster.

**Cost.** None.
