# A commit without a body was refused

Found by work on loads, when a trial's script for release 0.2.0 could not commit its load. The commit had gained an optional field, and with it a required body.

**Fix.** The body is optional again. `TestACommitNeedsNoBody` shows it.
