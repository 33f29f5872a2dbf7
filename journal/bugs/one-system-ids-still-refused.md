# IDs of one system were still refused

Found by a trial of the fixes to loading: RUTs of two lengths, `PT-` before a hash, a hash with a member's or site's number, and `0x` hashes.

**Cause.** Rules that each guessed from an ID's length what was a hash or a check letter.

**Fix.** [The same as for hidden padding](hex-prefix-hides-padding.md). A zero counts only in the wider of two numbers, so `N123456` and `STM001234` load too.
`TestTheIDsOfOneSystemHaveOneForm` shows it, under the rules of all three releases.

**Cost.** A very small file may not show that its IDs are hashes, and then asks for `--exact-ids`. In trials of three loads each, that was up to 1 in 10 with 3 IDs
to a load. With 20, it was 1 in 7 for a hash and a member's number in an old dataset, and 1 in 3 for base 36 of varying length. With 200 it was none.
