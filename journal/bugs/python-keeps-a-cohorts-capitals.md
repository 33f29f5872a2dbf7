# Python saved a cohort under another name than the command

**Found by** a tester of the clients.

**How it showed.** Replacing `T2DM` from Python saved a second view, and jobs went on reading the old one.

**Cause.** Python quoted the name as it was. The other clients folded it, also outside ASCII, where SQL does not.

**Fix.** Every client, and `ration view show`, folds a name as SQL does.

**Test.** The import's test in `python/tests/test_catalog.py`.
