# A segment of over 256 MiB was never copied

**Found by** a tester of the stored rows.

**How it showed.** A node that was down during a large load never got its rows, and neither would a vault that was attached later.

**Cause.** A fetch sent the whole file in one reply, which the transport refuses above 256 MiB.

**Fix.** A file is fetched in pieces of 32 MiB, and checked against its name at the end. A node of 0.4.0 ignores the new fields and sends the whole file, which is understood too. The time for a copy to or from the vault was two minutes for any file, and now grows with its size.

**Test.** `TestAFileThatFitsNoMessageIsCopied`.
