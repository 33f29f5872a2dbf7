# A hash with and without a sign made two patients

**Found by** a tester of outside reports.

**How it showed.** One export wrote 64-bit hashes unsigned and the next signed. 100 patients became 145.

**Cause.** Both spellings have the form `<number>`.

**Fix.** A dataset's first load records which spelling it showed: a negative number of 18 digits or more, or one from 2⁶³ to 2⁶⁴. A file with the other, or with both, stops. Joining them would change stored hashes.

**Cost.** A dataset whose first load came from an earlier release has no record, and is checked only within each file. Hashes of 32 bits are not checked, since ordinary numbers look like them.

**Test.** `TestHashesWithAndWithoutASignDoNotMix`.
