# Run showed an old answer as if it had just been bought

**Found by** a trial of the clients. A waiting job was answered while the tab showed another. The day was loaded again, and the same form then gave the old rows' answer, with no word.

**Cause.** The tab keeps a job until it has shown its end, and Run silently took up such a job's ID.

**Fix.** The price says when Run will take up an earlier job. If that is answered, it offers the answer, and the analyst can decline. Forgetting the job instead would
pay twice for an answer that was never seen.

**Test.** `TestTheForm/says-that-an-answer-is-old`.
