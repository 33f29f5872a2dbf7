# While writes to the vault hung, a load said nothing for minutes

**Found by** a tester of the operator's tools.

**How it showed.** The status had long reported the outage.

**Cause.** A load heeded only failed reads, and its own write had two minutes.

**Fix.** While its write lasts, a load also writes an empty file every five seconds, and gets `vault_unavailable` if that takes ten.

**Test.** `TestALoadSoonLearnsThatWritesToTheVaultHang`.
