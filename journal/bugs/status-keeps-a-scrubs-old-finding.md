# The status said for days that the vault lacked answers which it had

**Found by** a tester of the operator's tools. The vault refused answers during a step of the scrub, and the catalog's lead moved away and back. A drill then passed, and `status --wait` failed.

**Cause.** The finding was in one node's memory, and only that node's next step cleared it. The other leader had ended the round, so the next was up to five days away.

**Fix.** A node drops the finding when it takes up another's progress. A step that fails does not advance, so a lack that lasts is found again.

**Tests.** `TestAScrubSaysWhenAnotherProcessHasCarriedOn`, and `test/known/mended/status-says-the-vault-lacks-answers-that-it-has.py`.
