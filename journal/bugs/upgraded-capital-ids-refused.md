# An upgraded dataset refused IDs in capitals

Found by a trial of the fixes to loading. `A1234567` beside `K1234567` stopped as two forms.

**Cause.** The form was taken after release 0.2's rule had put what looks hexadecimal in lower case.

**Fix.** Such an ID agrees with letters of any case. `TestTheIDsOfOneSystemHaveOneForm` shows it.
