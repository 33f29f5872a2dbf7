# Old machines accept a token that the restored cluster has revoked

**Found by** [a trial of a lead](../leads-vault.md). **Open.**

**How it shows.** A cluster is restored on new machines, and a user is revoked there. The old machines run on, and reach neither the new ones nor the vault. They give that user a dataset's description, as it was before the restore.

**Cause.** They are a majority of their own catalog, which confirms the token.

**Why it stays.** Take a second run, in which only the vault is out of reach and nothing was restored. The old machines have the same disks and receive the same messages in both, so they reply alike. Refusing in the first run means refusing every token in an outage of the vault, and with it the retries of paid jobs. A lease from the vault would do that once it ran out, and each restore would have to wait for it. No code was tried.

They know of nothing that came after the restore, and can spend only what it wrote off.

**Test.** `test/known/cases/old-machine-shows-a-revoked-token-a-schema.py`
