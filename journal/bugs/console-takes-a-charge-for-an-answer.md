# The console took a charge for an answer

**Found by** reading the clients after vetoes were built.

**How it showed.** An earlier job with the form's question replied `finishing`. The price offered to "show the answer that your earlier job got already". A veto then took the charge back, and the job waited again.
Run cancelled it, so it lost its place, and then sent nothing. Without a veto, Run failed for as long as the job ran.

**Cause.** The walk over a question's jobs called `finishing` answered, and an answered job is fetched with `DELETE`.

**Fix.** Such a job is `charged`. The price says that it is running, and Run follows it without cancelling it, whatever becomes of it.

**Elsewhere.** The command, Go, Python and R only go on asking after `finishing`, and take any state that follows. PostgreSQL's sessions had [the mistake](faults-of-vetoes.md), and were mended before.
The check that a view's ID is no job's needs only that the job exists. The list of jobs shows a charged job as answered until the veto is heeded, and nothing acts on that.

**Test.** `TestOutages/keeps-an-earlier-job-whose-charge-is-taken-back`, in a browser and on real nodes, with a gateway that gives the `finishing`. The job was cancelled without the fix.
The test of an abandoned answer used `finishing` to get "answered", and now uses `answer_unavailable`.
