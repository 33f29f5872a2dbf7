# A retry under its ID was called refused once the token had expired

**Found by** work on the clients' fixes, as a lead. An earlier run had been charged.

**Cause.** A call counted only its own copies of the job, and a node that refuses a token does not look for the job.

**Fix.** In the command, Python and R, a 401 is no verdict on a job that the caller named. Go's `Run` cannot tell a new ID from an old one, so it still returns the 401, and its documentation says what that leaves open.

**Test.** `TestARefusedTokenIsNoVerdictOnAJobThatWasNamed`.

**Cost.** Python raises `UnavailableError` in place of `RefusedError` for a bad token with `id=`.
