# A plain HTTP change that arrives late undoes a newer one

**Found by** the tester of the clients, as part of [a wider bug](bug-late-policy-undoes-newer.md).

**How it shows.** A request for a limit of 5 names no `change` and `seen`. A proxy delivers it after a limit of 0 was confirmed, and the limit is 5 again.

**Cause.** Nothing can tell such a copy, on an open connection, from a new request.

**Open.** [The rule for late changes](late-changes.md) covers requests that name themselves, and drops others if their caller has hung up. No more was tried: requiring the two
parameters would break programs that follow the earlier manual.

**Test.** `test/known/cases/late-plain-change.py`, which is expected to fail.
