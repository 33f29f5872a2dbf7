# A load over a slow line never finished

Found by a trial of loading. Over 6 Mbit/s, sixteen uploads at once all timed out together, and began again from their first byte.

**Cause.** An upload's time limit came from its size, whether or not it was moving.

**Fix.** The limit bounds silence. It starts again whenever more of the body is taken, or the node says that it is at work on the load, for up to the 30 minutes
that a node gives the request. `TestAnUploadMayTakeLongToSendAndToServe` shows it. Interim replies (102) were set aside, since some proxies take one for the final reply.

A node drops a body that comes at under 13 KiB/s, so uploads also start one at a time, and multiply only while they are quick.

**Cost.** A small request every two seconds during a slow step. A node that is alive but never finishes a step holds a load for 30 minutes.
