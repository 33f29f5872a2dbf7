# The list of jobs kept an old reason for a job without data

Found by a trial of the record. After the whole cap was unlocked, a job whose day was out of reach was still listed as lacking budget.
The reverse showed in the test: a job that arrived without data was still listed so when its data was back and its budget locked.

**Cause.** The list gives the obstacle of a job's last attempt. No pass tries a job whose day is noted as missing, nor one that lacks budget.

**Fix.** While that day is away, the list gives that as the reason. Once it is back, the home's walk round its queue looks at the job again, as it does after a shard's outage.

Looking again whenever the reason was not the missing day was considered and dropped: a job that lacks both data and budget would have been probed on every walk.

**Test.** `TestAListedJobLacksDataForAsLongAsADayIsAway`, and the trial's script on nine nodes.

**Cost.** One probe for each such job when its data is back.
