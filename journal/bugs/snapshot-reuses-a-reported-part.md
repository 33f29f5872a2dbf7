# A snapshot reused a part that the scrub had just reported as damaged

**Found by** a tester of the operator's tools, by reading. No release has it.

**How it showed.** A leader looks for reports every 30 seconds. A snapshot that began before that look reused the damaged part, and trimming then deleted the report. So no restore could read the log until the scrub's next round, under a healthy status.

**Cause.** A report named one snapshot, and was written when snapshots shared no files.

**Fix.** A report also holds for a snapshot whose base it names. Trimming keeps it that long, and a writer reuses nothing from a snapshot that is reported. A scrub that finds its snapshot replaced by one with a base reads that one too.

**Test.** `TestAReportOfDamageOutlastsTheNextSnapshot`
