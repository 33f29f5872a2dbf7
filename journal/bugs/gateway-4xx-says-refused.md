# A gateway's own 404 was reported as a job's refusal

**Found by** a trial of the clients. A proxy restarted after it had passed a job on, and answered the retry itself. Each client said that
the charged job was refused.

**Cause.** They saw that the body was not a node's, and went by the status all the same. Go also took any JSON object with 200 for a job.

**Fix.** To a job, a reply that is not a node's is retried like a 502, whatever its status, and at the end leaves the outcome unknown.

**Test.** `TestNoClientDeniesAChargeThatMayCome`. **Cost.** A job that is sent to the wrong web server fails only when the time for retries
is up.
