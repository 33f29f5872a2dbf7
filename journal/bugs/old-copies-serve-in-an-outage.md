# Old copies served while the vault was away

**Found by** a tester of rollbacks, on release 0.6.0.

**How it showed.** Every machine was put back from a backup while the vault was out of reach. Revoked users read answers and the audit export, a hidden column was shown, and a paid job got 404.
With an allowance, a paid job's retry got somebody else's earlier answer, free.

**Cause.** A group that had not read the vault only kept from charging. Its replicas confirmed each other, and each node trusted its own copy of the catalog. The gate kept free answers back only if the log had no allowance, and not if the leader could not use it.

**Fix and cost.** [Machines that have booted wait for the vault](../booting-in-an-outage.md). The record of a boot has one more flag, which older releases ignore.

**Tests.** `TestMachinesThatBootInAnOutageServeNoOldCopy` in `test/restore`, and `TestALeaderThatMayNotUseItsAllowanceKeepsARefusalBack` in `internal/ledger/leader`.
