# One node's broken links made a job pay for an answer that others could read

**Found by** a trial of the core, from a checker's record.

**How it showed.** A node of seven kept only its link to the leader. Of 56 questions that were asked again through it, up to 9 were charged.

**Cause.** Only the job's own node was asked to read the earlier answer, and its no was final.

**Fix.** After a no, the home asks a second node: its leader's own, or another if that was the first. If it can read the answer the job is free. Its own node then replies 503 `answer_unavailable`, and the client goes on to another.

**Test.** `TestOneNodesBrokenLinksMakeNoJobPay`. The trial's script now sees none charged.

**Cost.** A job whose earlier answer is really out of reach waits for a second read before it pays. It still pays if neither node can read that one answer, although a third could.
