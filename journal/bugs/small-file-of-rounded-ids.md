# A file of a few rounded IDs loads

Found by a trial of answers and loading. Six late rows, whose 16-digit IDs a spreadsheet had cut to 15 digits and a zero, became six new patients.

**Cause.** Such an ID gives 3.3 bits of evidence, and the check wants 20, so that it refuses under one sound file in a million.

**Tried.** Asking for 3 bits stopped the trial's file. It would also refuse one sound ID in ten if that is alone in its file, and it failed `TestFloatsTooLargeForEveryIDStopTheLoad`, so it was not kept. A few IDs do not show whether they were rounded.

**Since then.** [Fixed in 0.4.0](../one-form-of-id.md).
