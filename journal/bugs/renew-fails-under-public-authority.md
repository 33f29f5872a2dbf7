# `cluster renew` did not trust the system's authorities

**Found by** a trial of the operator's tools, which followed the upgrade steps on nodes with certificates of their own. The command failed with "unknown authority", so the folder of `init` was not marked as founded.

**Cause.** It added the folder's authority to an empty pool, where every other command uses the system's.

**Fix.** It starts from the system's pool. It still exits with 1 for certificates that it can't renew, which the changelog now says.

**Test.** `TestRenewingTrustsTheSystemsAuthorities`.
