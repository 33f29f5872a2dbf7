# The list of jobs can leave out a paid one (open)

**Found by** a tester of the core. A job ran while its analyst's index was away. The index came back while the job's home was away, and `ration jobs` said "You have no jobs." With the home up, the gap lasted 0.02 s.

**Cause.** `List` takes the index's page as whole. A job that went ahead without its index reaches it only from its home.

**Not fixed,** and no fix was tried. An index that was away cannot know what a home that is now away has. So a list could be sure only by asking every shard, and would have to fail, or say that it is partial, whenever any is away.
That needs a new message and a change in every client, or else ends listing during any shard's outage. Fetching the job by its ID rightly gives 503.

**Test.** `test/known/cases/job-list-omits-paid-job.py`, which is expected to fail.
