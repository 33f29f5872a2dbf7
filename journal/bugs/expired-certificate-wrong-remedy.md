# An ended certificate got a remedy that could not help

**Found by** a trial of leads in the tools. Every command said to set `RATION_CA`.

**Cause.** One remedy served for every certificate that failed.

**Fix.** Go, Python and R say to check the clock and have it renewed.

**Test.** `TestCertificatesThatHaveEndedAreRenewed`, for Go only. It cost nothing.
