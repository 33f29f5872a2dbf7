# A full queue hid a final refusal

**Found by** a trial of the last fixes. While an analyst's queue was full, a job that can never fit got 429 in place of 422, and one that would wait under a used ID got 429 in place of 409.

**Cause.** The home said that the queue was full if anything stood in the job's way, before it asked whether that was final, or whether the ID was taken.

**Fix.** That shortcut is gone. Every new job at a full queue is probed, and gets 429 only if it would wait. So a free job whose days are out of reach is answered too.
Under `dpf-n` a job that its own arrival would pay for still gets 429, since it would wait for the next pass.

**Test.** `TestAFullQueueHidesNoOtherOutcome`.

**Cost.** A job across shards that is locked at its home asks the others once before its 429. Nothing is logged for that.

**Not enough.** Asking only whether the home's verdict is final would miss a day that is spent on another shard.
