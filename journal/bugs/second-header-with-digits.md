# A second header in another order was missed

**Found by** a trial of the clients, before 0.3.0 was released. In a patient file, under a folder named for its day, or with a name such
as `patient_sha256`, waits were stored as ages.

**Cause.** The check ran only on a visit whose date was unreadable, and passed any name with two digits.

**Fix.** The CSV reader stops at a row that has a column's name for its ID, or no digit there and two names elsewhere.

**Test.** `TestASecondHeaderStopsAnyFile`.
