# A plain HTTP change that arrives late undoes a newer one

**Found by** a trial of the clients, as part of [a wider bug](late-policy-undoes-newer.md).

**How it shows.** A request for a limit of 5 names no `change` and `seen`. A proxy delivers it after a limit of 0 was confirmed, and the limit is 5 again.

**Cause.** Nothing can tell such a copy, on an open connection, from a new request.

**Mended** where the newer change names `change` and `seen`, as those of the command, the console and the Go client do. Between two plain changes it cannot be. [The rule for late changes](../late-changes.md) covers requests that name themselves, and drops others if their caller has hung up. No node can do more while it takes plain requests. In one run the request for 5 is made first,
and held up. In another it is made after the limit of 0 is confirmed. The node gets the same bytes at the same time in both, and by 0.2.0's manual must apply the second.

| Not built | Why |
|---|---|
| Require `change` and `seen` | It closes the bug, and stops every change by 0.2.0's command, Go client and documented requests. |
| Refuse a plain change for a minute after another to the same thing | A script's second change would fail, and a longer delay would still pass. |

**Test.** `TestAPlainChangeNeverOverwritesAGuardedOne`.

**Checked** by a second reader. It is sound while a second plain change to one setting must apply. A plain request has nothing that orders it: a `Date` header is optional and set by the client's clock, and the proxy's
connection is as new as a fresh one. Refusing a value that the setting has had before fails too, since the late request's value need never have applied.
