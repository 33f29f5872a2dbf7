# Short hashes of varying length were refused

Found by a trial of the fixes to loading, and left open at first. `4ebb02c4` beside `f1dacbb` stopped as two forms.

**Cause.** Only 12 digits or more counted as a hash, so the zero in `02` was padding.

**Fix.** [A hash is told by its letters](hex-prefix-hides-padding.md), at any length. `TestTheIDsOfOneSystemHaveOneForm` shows it.
