# A damaged header passed for a later release's

**Found by** a tester of the operator's tools, who overwrote bytes 4 to 7 of a file in the vault. The drill asked for a newer release, and a rebuild never ended.

**Cause.** An unknown format counted as damage only if the file opened under a known one, so only if no other byte was hurt.

**Fix.** Only the vault's label can say that a later release has been there, and such a release must write its label first. On any other file an unknown format is damage, which the nodes mend.

**Test.** The test of encrypted files in `internal/vault/vault_test.go`, whose later release now writes a label.
