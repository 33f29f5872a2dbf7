# A lost giant answer keeps later ones out of the vault

**Found by** a reader of `SaveUnvaulted`.

**How it shows.** A top ten of 14.8 million totals is stored without the vault, and loses every copy. Its shard's leader has 4 GiB. Of 40 later answers with long queries, the vault got the 31 that shared its page of the queue.

**Cause.** Only a shard's leader works on its queue, and the ledger can only read that queue's first page, or forget its first jobs.

**Fix.** The leader's node now reads on behind such an answer, and copies the later ones to the vault. It remembers in memory how far it has come. The queue forgets nothing meanwhile, so no rule of the log changes.

**What stays.** That answer's retry and any erasure still wait for more memory.

- Passing over the job forgets its seed and frees its rows. That loses a paid answer which more memory would bring back.
- Moving it to the queue's end takes a new command in the ledger's log. It would still pin its rows, so its retry and any erasure would wait as they do now.
- Asking a larger node takes a new message, and helps only while there is one.

Meanwhile every job in the queue keeps its seed and its rows, so a restore loses none of them.

**Test.** `TestALostGiantAnswerKeepsNoLaterOneOutOfTheVault`, which got 31 of 40 before the fix
