# Loads stopped while the status said healthy

**Found by** a reader of the store. Release 0.4.0 has it.

**How it showed.** The only files to have lost every copy were those that record who was kept on retired days. Loads that needed them stopped, and no status or alert said so.

**Cause.** The status looked for lost files only under the days that a job can read.

**Fix.** It also looks under the retired days, by the test that a restore uses. The status names the remedy, and `ration_blocks_lost` is 1.

The same mistake hid a table of patients that was lost unmerged, before its dataset had any day. No load could then replace it. Its files are now judged as of the dataset's last load, and not of its days'.

**Cost.** None.

**Tests.** `TestAnyRestoreGivesUpTheLostRecordOfRetiredDays` and `TestRestoringATableOfPatientsEmptiesNoSoundBucketsWaitingRows`.
