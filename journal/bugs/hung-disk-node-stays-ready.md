# A node whose disk hung stayed ready for good

**Found by** a trial of disks and upgrades, which froze one node's file system. `/readyz` gave 200, jobs sent to it got no reply, its replicas never moved, and it accepted a token that was revoked meanwhile.

**Cause.** Readiness knew only of errors. The catalog's first write after the hang kept its lock, so that the node took no later change.

**Fix.** The catalog writes at each change, and once a minute. While a write has been under way for 30 seconds, its copy is not current. The rules for a stale node then do the rest:
it is not ready, it refuses requests with 503, and it is replaced after `replace_after`.

**What is left.** For up to 90 seconds the node is as before. Like every stale node it goes on serving metrics by its own copy of the tokens, so that alerts can fire. The trial's script, given 45 seconds, objects only to that.

**Cost.** One atomic load for each request.

**Test.** `TestANodeWhoseDiskHangsDoesNotAnswerFromItsCopy`.
