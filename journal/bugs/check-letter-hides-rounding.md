# A check letter hid IDs that a spreadsheet had rounded

**Found by** a trial of loading, with 18-character IDs of which one in eleven ends in `X`. The others were cut to 15 digits, as a spreadsheet does, and 1,500 people counted as 2,875.

**Cause.** One ID that was no number cleared its whole batch, on the guess that a column is text or numbers as a whole. A spreadsheet converts cell by cell.

**Fix.** That guess is gone. IDs that are no numbers are passed over.

**Cost.** The check now reads every ID of a text column. That was not timed.

**Test.** `TestRoundedIDsAreToldFromSoundOnes`, and the trial's files on a cluster.
