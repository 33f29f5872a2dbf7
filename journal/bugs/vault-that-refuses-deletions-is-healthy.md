# A vault that refused deletions was called healthy

**Found by** a tester of the operator's tools.

**How it showed.** A vault's only bucket answered each `DELETE` with 403. No erasure could complete, but the status stayed healthy.

**Cause.** The chore that deletes old files of rows only logged its failures, as [the one that lists them](unlisted-vault-is-healthy.md) had.

**Fix.** After two passes in a row have failed to delete, the status has the problem `vault_unlisted`, whose text and remedy now cover deletions. The pass is repeated every five seconds, and the first that succeeds ends the problem.
A problem of its own would have needed a new field in the nodes' reports. A test deletion would have named the fault before any file was due, but adds a call to every check.

**Cost.** None in calls. The fault shows only once some file of rows is due to be deleted.

**Test.** `test/known/mended/vault-that-refuses-deletions-is-healthy.py`.
