# A rollback brought a project's member back

**Found by** a reader of the catalog's salvage, on release 0.6.0.

**How it showed.** With no vault, the catalog lost a member's removal from a project, or the project's end. It reported the loss, and said that it had repeated the changes of access. But the member could spend the reserve again.

**Cause.** The list of changes to repeat was older than projects.

**Fix.** Salvage repeats both, for a project that the two histories share. It leaves a member whom either history has added again since.

**Test.** `TestLostExitsFromProjectsAreRepeated` in `test/operations`.
