# A vault that refused listings was called healthy

**Found by** a tester of the vault's fixes, from another tester's lead.

**How it showed.** A bucket's policy denied listings. The status stayed healthy, also once every file of rows had been deleted, and a drill could not restore the catalog.

**Cause.** The check of rows every 30 seconds only logged its failures.

**Fix.** After two failures in a row the status has the problem `vault_unlisted`, and the check is repeated every five seconds until it passes.

If only one of three stores refuses, the others answer. So the check also lists a tiny folder in each store that seems sound. It misses a policy that allows only that folder there.

**Tests.** `TestOneOfThreeStoresThatRefusesListingsIsNamed` and `test/known/mended/vault-that-refuses-listings-is-healthy.py`.

The same tester found that the remedy of `node_shut_out`, a restart, did nothing for a spare that had outlived a restore. It now says to empty that node. `test/known/mended/spare-that-outlives-a-restore-is-shut-out.py` follows it.
