# A panic over one job ended every leader, or locked its analyst out

**Found by** testers of schema updates and of the planner, with the scripts `waiting-job-crashes-every-leader-after-a-lookup-changes`,
`old-job-crashes-every-leader-after-a-lookup-changes`, `planner-panic-locks-analyst-out-until-restart` and `lead-with-quoted-default-gets-no-reply`.

**How it showed.** `LEAD(day, 1, '9999-12-31')` got no reply, and each try kept a place in the node's window, until all of that analyst's jobs got 429.
A stored job with `LAG(severity, 1, '0')` ended each leader in turn once a lookup made `severity` an integer.

**Cause.** There were two. The quoted default was compiled as a text, beside a value with no dictionary. And only the HTTP server caught a panic:
the buyer of shared tables, the reader of demand and a scan's helpers did not, and `submit` released its place without a `defer`.

**Fix.** A quoted literal takes the other argument's type. Package `bug` is the one boundary. All planning passes it in `Admission.Plan`, all evaluation in `Cores.Compute`,
and all scanning in `Spread.Run` and in the goroutines that gather a scan. A new job is then refused free, with the place of the bug. A charged one is abandoned,
since every node would meet the same bug. The error has no value and no arguments, which could be exact numbers.

**Cost.** A panic that a damaged machine causes in a scan abandons its job, where it used to end the node and let another finish it.

**Tests.** `TestAQuotedLiteralInLeadOrLagTakesTheOtherArgumentsType`, `TestAPanicOnAnyCoreFailsItsScanAndFreesEveryCore`, and those in `pipeline/bug_test.go`.
