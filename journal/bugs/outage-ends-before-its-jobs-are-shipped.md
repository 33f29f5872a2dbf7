# An outage left the status before its jobs were shipped

**Found by** reading, as a race that the test of all features could meet. It was shown on a shipper alone, and not on real processes.

**Cause.** The first write that lands ends an outage. Under an allowance, jobs are answered while that write is under way, and it lacks them.

**Fix.** A leader notes its last index when such an outage ends, and when it starts to lead. The cluster is not healthy until the vault has that.

**Tests.** `TestAnOutageShowsUntilTheVaultHasAllThatWasAnsweredInIt`. `TestAfterRandomFaultsOfTheVaultHealthyMeansRestorable` checks the rule.
