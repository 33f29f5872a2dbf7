# A request got the final 409, and its next copy was charged

**Found by** a trial of the ledger, in a random storm on nine shards.

**How it showed.** Request A went ahead while its analyst's index was down, claimed its ID on another shard, and was lost with its home. Later, in a healthy cluster, request B under that ID got 409. The same request a moment later got 200, and paid.

**Cause.** The 409 was in no log. B's first copy asked the shard with A's claim only because its home had been apart from that shard. The second copy asked the index alone, which knew only B.

**Fix.** A shard that reports a conflict names the other request. The home logs that claim before it replies 409. Every copy of a request has the same home, whose entry checks its own claims.

**Test.** `TestARequestThatWasToldOfAConflictNeverRuns`. The simulation now fails if a request is logged after a 409. The trial's script gets 409 twice.

**Cost.** The first 409 for an ID at a home waits for one more entry, unless the home knew of the other request. An ID whose first request was lost after its claim can stay unusable, though `GET` gives 404.

**Not taken.** Logging the refused request itself: an analyst could then store any number of them under one ID, free.
