# A second copy of a swap that stalls

## The problem

A job on 40 shards waits for 40 writes to the vault. On 200 machines, at 50 jobs a second, the median write took 10 ms, but 8 of 33,679 took 280 to 340 ms.
Each held up every job that paid on its shard meanwhile, so those few set the ledger's p99 of 367 ms. The other shards' writes were quick at the same moments.

I guessed at MinIO's lock, which the write before might still hold. But seven of the eight followed a pause of 35 ms. A lost packet would also fit. The cause is not known, and the remedy does not need it.

## The rule

If a swap of up to 64 kB follows this process's own last swap of that file, and has taken four times as long as swaps usually do, and at least 50 ms, the very same request is sent again.
The swap succeeds if either copy does. It reports a failed condition only if both do. Any other pair of errors leaves its outcome unknown. Probes are never repeated.

## Why that is safe

1. **At most one copy lands.** Both have the same condition, and the first to land changes the file's tag. No tag comes back, since each content has a fresh nonce.
2. **Either copy writes the same bytes.** So success means just what it did: this content replaced the one that the caller had read.
3. **"Changed" is still a proof.** Two copies that are both refused have written nothing. One that is refused because the other has landed is never reported alone.
4. **The loser may arrive late,** after the swap has succeeded. Its condition then fails. The exception is a store that has since lost the file or gone back to that very tag, where it puts back a content that the store once had.
   Any swap that is under way can do that already, and [a record that is older than the log's note](shipping.md#why-no-restore-or-rollback-gives-budget-back) counts as an outage. Ration itself deletes no file that it swaps, but for probes.

A swapped file has no rows, so no erasure waits for the loser.

## What it costs

A store that becomes slow gets each swap twice, for the two or three writes until the usual time has followed.

## What it gained

That is not shown. With it, the longest of 8,747 writes at 50 jobs a second took 134 ms. But a run without it had none over 105 ms either, so the stalls come and go.
