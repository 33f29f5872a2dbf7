# The search for a note refused ordinary queries

**Found by** a trial of clients and answers. With 70,200 declared codes, `CASE WHEN SUBSTR(dx,1,3) IN ('U07','Z20')` got `query_too_complex`. Release 0.2.0 answered it.

**Cause.** The fix that notes a misspelt value inside an expression evaluates it over the whole category again, and took those steps from the allowance for planning.

**Fix.** That search has an allowance of its own, of the same size, and gives up the note when it ends. It does not depend on whether the job is stored already, so a retry has the same notes.

The first fix missed `LIKE 'prefix%'`, which the same trial then showed: 100 prefixes were refused. It now uses that allowance too.

**Cost.** Planning the worst query can take twice as long, and a query with many such expressions may lack a note.

**Test.** `TestTheSearchForANoteRefusesNoQuery`.
