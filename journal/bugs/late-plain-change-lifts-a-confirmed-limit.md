# A delayed plain change undid a later one

**Found by** a tester who delayed requests in a proxy.

**How it showed.** A script set a limit to 1 and got no reply, and then set it to 0. The first request arrived after that, and the analyst spent 1. Neither had `change` and `seen`.

**Cause.** The catalog protected only settings that a guarded change had set.

**Fix.** A plain change may set a setting only for the first time. Giving a user one more token may be repeated, until a token is revoked or replaced. Shared tables are a setting too, and the console guards its changes to them.

**Routes that give up what is lost** took no guard at first, so a late copy would have given up a second loss too. Rebuilding the vault and restarting a shard now take `change` and `seen`, and are refused
if one has happened since. Abandoning stranded jobs changes nothing in the catalog, so it names the list that its caller saw. Their test then showed that a plain acknowledgement hid a later loss. That, and a renewal of a certificate, are now settings.

**Limit.** A rebuild or a restart that never arrived, and that nobody repeated, is still a first request whenever it comes. A reclaim takes no guard, since it removes no row and checks on arrival that no job has read its days.

**Cost.** A program that changes one setting twice over HTTP must send the two parameters. The rule starts once every node is upgraded.

**Tests.** `TestAPlainChangeOverwritesNothing`, `TestALateRequestGivesUpNoSecondLoss` and `TestALateAcknowledgementHidesNoSecondLoss`.
`TestNoRouteUndoesAnythingIfItsRequestsArriveLate` runs the commands through a proxy, makes the opposite changes, and then delivers every request again, with first copies that it held back. It fails for a route in the node's table that it has not sent.
