# Jobs could time a load's work more finely than a tick

**Found by** a tester of the fixes to time, in [one of them](job-times-a-loads-work.md).

**How it showed.** While an outage of the vault kept a load unmerged, each job that came after ten idle seconds told whether its work took longer than a time of the analyst's choice.

**Cause.** Building began when a scan asked, so the analyst chose how long it had until a tick. And the built segments were dropped when idle.

**Fix.** The work begins at a tick too, and the last load's segments stay until its merge, [up to a bound](../waiting-for-a-tick.md#what-is-left).

**Cost.** Work of over a tick ends up to one tick later.

**Test.** `TestTheMomentOfAJobDoesNotChooseWhatIsSeenOfLongWork`.
