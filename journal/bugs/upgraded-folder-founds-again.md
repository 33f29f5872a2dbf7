# A cluster that grew under 0.1.0 could be founded again

**Found by** a trial of the operator's tools. Its first machines were reinstalled from the newest folder while the added node was down, and founded an empty, healthy cluster.

**Cause.** Only `cluster add` of 0.2.0 wrote the `founded` files.

**Fix.** `cluster renew`, which is a step of that upgrade, writes them too, and so does `up` for a local cluster with added nodes. A folder that neither has touched stays unmarked.

**Test.** `TestRenewingKeepsAFolderFromFoundingAgain` and `TestALocalClusterThatGrewUnmarkedIsMarkedWhenItStarts`. After the loss of every machine, a renewed folder now founds nothing, and a new `init` is needed.
