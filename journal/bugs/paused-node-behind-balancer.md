# Behind a load balancer, a paused node stalled a job for a minute

**Found by** a trial of operations.

**Cause.** With one URL the clients had no second node to ask. The manual's configurations for nginx and HAProxy time out sooner, but other
balancers don't.

**Fix.** After 5 seconds of silence, Go and Python send the job again on a new connection. R already did so after 10.

**Test.** `TestAJobIsAnsweredWhileItsFirstCopyStillHangs`, and for Python `test_silent_nodes_cost_one_attempts_time_and_not_one_each`.

**Cost.** A job that takes over 5 seconds on a node that serves this client nothing else is sent again, and charged once.
