# A correction with no readable day was dropped

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** One row of a file for `--correct` or `--delete` had a mistyped date. The load exited with 0, and the old row stayed.

**Cause.** The rule for bad values drops a few such rows. But each row of such a file is an order.

**Fix.** One row without a readable day or patient stops the command, unless it has `--allow-bad-values`.

**Cost.** That flag.

**Test.** `TestNoCorrectionIsDroppedForItsDayOrPatientUnasked`.
