# After a stop in an outage, no job ran until the whole ledger was uploaded

**Found by** a tester of long histories.

**How it showed.** The nodes were stopped while the vault was away. With a ledger of 98 MB and a link of 4 MB/s, the first job was answered 27 seconds after the start, once all 98 MB had been sent.

**Cause.** Unshipped entries were only in memory, and a clean stop writes a savepoint past them. A leader that lacked one had to send a snapshot. So did one whose outage had lasted for over 32 MiB of entries.

**Fix.** [A savepoint stores those entries too.](../resuming-uploads.md) The same script now answers after 1 second, and sends under 1 MB.

**Cost.** Each savepoint writes about half a second of entries once more. In an outage, a replica's store has every unshipped entry.

**Limit.** A node that release 0.6.0 stopped in an outage lacks the entries, so its group sends one last snapshot.

**Tests.** `TestARestartShipsOnlyTheEntriesThatTheVaultLacks`, `TestAStoreThatLacksAnUnshippedEntryShipsASnapshot`, and `test/known/mended/no-answers-until-the-whole-ledger-is-uploaded.py`.
