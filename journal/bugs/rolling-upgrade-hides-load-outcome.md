# During a rolling upgrade, a load's outage was reported as an unknown ID

**Found by** a trial of the operator's tools. A commit that the catalog had logged ended with "this is not the ID of a load of this dataset".

**Cause.** The client passed over an older node's refusal of a ticket only in its first round of the nodes. Once retries of a 503 had used that up, the 404 was final.

**Fix.** Such a refusal never replaces another node's 429 or 503.

**Test.** `TestAnEarlierReleasesRefusalOfATicketDoesNotHideAnOutage`.
