# Behind a balancer, a load waited for a frozen node

Found by a trial of the clients, and caused by [the fix for slow lines](slow-uplink-never-loads.md). Its first form took any reply to `/healthz` for a sign of life,
and behind one URL the other nodes gave those.

**Fix.** The probe asks whether the node is serving a step of this load, and is repeated quickly while it reaches other nodes. `TestOtherNodesBehindABalancerKeepNoSilentStepAlive` shows it.
