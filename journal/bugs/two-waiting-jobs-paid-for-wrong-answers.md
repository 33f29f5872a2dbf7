# Two kinds of waiting job still paid for a wrong answer

**Found by** a tester of the fixes for schema updates and of sampler 4.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job with `kind IN (all values) OR kind IS NULL` waited while a value was added and loaded. It counted 600 for 200. | `MayMissRows` asked only a plan under the later schema. The job's own plan had folded the condition away. | Both plans must rule the new values out, or else the job is cancelled, uncharged. | `TestAWaitingPlanIsSafeFromANewValueOnlyIfItsOwnFilterRulesThatOut` |
| During the upgrade from 0.4.0, an upgraded node charged a waiting job whose query sampler 4 mends. | Sampler 3 counted as current until the release was raised. | Such a job waits until then. | `TestAJobOfRelease040KeepsItsSamplerUntilEveryNodeIsUpgraded` |

**Limit.** A home that still runs 0.4.0 charges such a job as before.

**Cost.** While the upgrade lasts, each waiting job is planned again before its charge.
