# With verbosity on, R said that a charged job was never sent

**Found by** a trial of the clients. It took `HTTR2_VERBOSITY=1` and a proxy that lost the replies.

**Cause.** R learns of sending from curl's debug callback, which httr2 replaces whenever it is verbose.

**Fix.** The job's requests are made with a verbosity of 0. An interrupt now names the job too.

**Test.** `TestRKnowsThatItSentAJobWhenVerbose`. **Cost.** httr2's verbosity shows nothing of these requests.
