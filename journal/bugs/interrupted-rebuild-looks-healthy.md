# A rebuild that was cut short left a healthy cluster with an empty vault

**Found by** a tester of the vault.

**How it showed.** A request that was sent once got 503. The outage ended all the same, and no earlier answer was copied.

**Cause.** The rebuild ended the outage first, and only then told the catalog to start a backfill. Nothing remembered that in between.

**Fix.** A rebuild writes the file `unfilled` before the label. Each node that then finds the label finds that too, reports it as a problem, has the catalog start a backfill, and only then deletes it. A drill fails while it is there. The request also waits for the outage to end.

**Test.** `TestAVaultThatIsMadeAnewSaysSoUntilSomebodyFillsIt`, `TestARebuildThatIsCutShortIsFinishedBeforeTheClusterIsHealthy`.
