# A change applies once, and never over a later one

A client reads the catalog's version, and sends it with an ID of its own. The catalog keeps each ID's outcome, and the version at which each
*subject* last changed: a user's tokens, a dataset's policy, a node's certificate, the nodes, the losses. It refuses a change whose subject is newer.

- An ID alone is not enough. A command may give up with no copy applied, and one may arrive after the next command.
- One version for the whole catalog would make every load conflict with every change.
- An order that changes nothing is recorded too. Otherwise `resume` of an active node would not stop a drain that was on its way.
  At first only the nodes had that rule. A schema update with the same file, the present number of replicas and a repeated token still
  logged nothing, so a delayed request undid what their clients had been told. Now no order succeeds without an entry. One that changes nothing is
  logged as `Restate`, which names its subject. Logging the update itself would do, and is done during an upgrade from 0.5.0, but a nightly
  update would then add a revision each night, and all revisions are kept.
- A deletion compares its version with the last entry of any kind that names the dataset. A list of fields had missed rules and expected sources.
- A client that is still waiting makes a refused change anew. Its call then overlaps the rival's, so either order is right, and two stewards
  who set different limits at once both succeed, as before.

A caller who gives neither parameter is taken to have made the change when it reaches the node. It is dropped if that caller has hung up,
and cannot be overtaken inside the cluster. Nothing can tell a copy that a proxy delivers late, on an open connection, from a new request.

**Cost.** One more request and two barriers for each change, and an entry for a node's order that changes nothing.
