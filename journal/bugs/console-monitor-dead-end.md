# A monitor's token left the console with an exception and no way out

**Found by** a trial of the clients.

**Cause.** The role was new, and no page named it.

**Fix.** A monitor gets the Cluster page, which reads only the status.

**Test.** `TestPages` signs in as one.
