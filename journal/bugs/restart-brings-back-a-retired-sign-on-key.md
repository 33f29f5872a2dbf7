# A restart brought back the provider's retired key

Scripts: `restart-brings-back-a-retired-sign-on-key`.

**Found by** a tester of sign-on.

**How it showed.** The key changed while the catalog had no majority. After the majority was back, a node that restarted without the provider accepted the old key and refused the new one.

**Cause.** The node tried once to record the keys, and then not for five minutes.

**Fix.** It tries until they are recorded or replaced. A restart before the majority is back still forgets them, until the provider can be reached.

**Test.** `TestAKeyThatChangedWhileTheCatalogHadNoMajorityIsRecordedLater`.
