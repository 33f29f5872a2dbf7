# A damaged file in the vault was never replaced

**Found by** a tester of the vault.

**How it showed.** After a bit was flipped in a file there, every drill failed, and neither time nor a rebuild mended it. The status stayed healthy.

**Cause.** The nodes only listed the vault's rows, and looked at nothing else. A rebuild skipped each file whose name was there, and failed at a damaged record.

**Fix.** The nodes read the vault's files in turn, and copy again what is missing or damaged. A rebuild reads all rows and logs at once, asks a leader for a new snapshot by an empty file beside the damaged one, and replaces a damaged record if its group has a leader. See [checking the vault](../checking-the-vault.md).

**Cost.** The reads, which a store may charge for.

**Test.** `TestTheNodesPutBackWhatTheVaultLosesOrDamages`, `TestARebuildEndsOnlyOnceADamagedLogIsReplaced`, `TestARebuildMendsARecordThatIsDamagedOrNamesLostFiles`.
