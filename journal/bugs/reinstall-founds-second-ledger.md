# Reinstalling every first node founds a second ledger

**Found by** the work on [founding a cluster once](../founding.md#when-every-first-node-forgets).

**How it shows.** All three machines lose their data and marks, and start from their old configuration. The cluster is healthy and empty, under the same ID. A steward who loads the old days again gets a fresh cap.

**Cause.** Nothing on those machines differs from their first start.

**Open.** The charter, the `founded` file and [the owner's name in `data_dir`](init-again-refills-budget.md) close the cases in which something remembers. A node now also writes `joined` in its configuration folder, so losing every `data_dir` and every mark founds nothing. For machines that are all installed afresh from the first copies of their folders, [no fix is possible](../what-no-node-can-know.md#machines-that-are-all-reinstalled-from-their-first-folders-must-found-a-cluster) while a cluster starts without an operator's order.

**Test.** `TestANodeThatKeepsOnlyItsConfigurationFoundsNothing`, and for the rest `test/known/cases/reinstall-founds-second-ledger.py`, which is expected to fail.

**Checked** by a second reader, who found the argument sound and added that condition.
