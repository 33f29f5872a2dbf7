# A long outage of the vault could delete a committed load's parcels

**Found by** a tester of 0.4.0, by reading. The deletion was shown in the store's simulation, and not on real processes.

**Cause.** A commit that is logged just as an outage begins reaches no node until it ends. After six hours the nodes took the load for abandoned. If the vault was lost too, its rebuild then published a load with no rows.

**Fix.** A node renews its leases while it cannot read the vault. A vault that only refuses writes still has the parcels.

**Test.** `TestNoLeaseEndsInAnOutageOfTheVault`.
