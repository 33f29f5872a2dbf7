# A prefix from A to F hid an ID's padding

Found by a trial of the fixes to loading. In a dataset of 0.2.0, `E00000001234` and `E1234` loaded as two patients.

**Cause.** Each ID was taken for a hash, whose zeros come by chance, if it had 12 hexadecimal characters or 32 bytes.

**Fix.** Those guesses from length are gone. An ID stops a load if it may be another with marks, letters, case or zeros added. Zeros are
passed over only where the dataset has shown a hash: an ID with A to F among its digits in two places, which no prefix and number has.
A new dataset also drops spare spaces, a UUID's hyphens after a prefix, and a long hash's leading zeros, from each ID alone.

**Tests.** `TestIDsOfTwoFormsStopALoadOrTheNext` and `TestSpellingsOfOneIDAreOnePatient`.

| Set aside | Why |
|---|---|
| Drop the zeros of every number, and keep no form | The counters `0000a01b` and `00000a1b` become one patient, unseen if they come on different nights. Old datasets can't drop any. |
| Drop all punctuation | `1-11` and `11-1` become one, and `123-05-6789` is still not `123056789`. |
| Compare with the stored patients | Only hashes are stored, so every padding would have to be tried. |

**Cost.** `a01` and `a1` in one file now stop the load, where they were one patient, so a file of IDs such as `E1234` holds a table of its patients
in memory. On different nights they are still one patient, as `E017` and `E17` must be.

**A slip.** At first any hash could start with a zero by chance, which let `%08x` and `%010x` load as two patients. Respelling some forty kinds of ID in
fifteen ways showed it. Only hashes of 32 digits or more can now (`TestShortHashesThatArePaddedWiderStopTheLoad`).

**Still open.** Zeros inside an ID that looks like a hash, as in `1A2B00017` and `1A2B17`, [are not seen](padding-inside-hash-like-id.md).
