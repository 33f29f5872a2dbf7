# Three more spellings split a patient

**Found by** the tester of the clients, before 0.3.0 was released. `Patient/ab…` and `Patient/AB…`, `00000017` and `MRN00017`, and
`H1-00017` and `H1-17` each loaded as two patients.

**Cause.** Case was folded only if the whole ID had one case. IDs of one length agreed if one had no letter, a rule that was meant for
hexadecimal. Padding was noticed only in digits that end an ID.

**Fix.** Case is folded in each word. That rule holds only for hexadecimal. Padding in any run of digits makes IDs of two lengths two forms,
which stops the load. Cutting every run's zeros was rejected, since it merges the hexadecimal `0a01b` and `00a1b`.

**Test.** `TestSpellingsOfOneIDAreOnePatient` and `TestIDsOfTwoFormsStopALoadOrTheNext`.

**Cost.** IDs such as `H01-7` beside `H01-17` need `--exact-ids`, once for each new length. **Left.** A prefix of only the letters A to F
still agrees with bare digits of the same length, and a word of mixed case is never folded.
