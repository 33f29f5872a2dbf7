# Joined gzip files that were cut in a header loaded as whole

**Found by** a tester of outside reports.

**How it showed.** A cut inside the second file's stored name loaded 50 rows of 100, with exit 0.

**Cause.** pgzip reports the end of its input there as the end of the file.

**Fix.** Members are read one at a time, and any byte after one must start a whole member.

**Cost.** Unpacking does not read ahead from one member into the next.

**Test.** `TestGzipCutInALaterHeaderIsRefused`.
