# `ration up` listed a PostgreSQL address that another program held

**Found by** a reader of the code, and then shown on real processes.

**How it showed.** With that port taken, `cluster.json` still gave it as the node's, so a client would send its token to the other program.

**Cause.** `up` checks only the ports that a node must have.

**Fix.** It leaves out an address that is taken as the node starts. Refusing to start would stop stored clusters that run today.

**Cost.** If the port is freed later, the node serves on it, but `cluster.json` lists it only after the next `up`.

**Test.** `TestUpListsNoPostgreSQLAddressThatAnotherProgramHolds`.
