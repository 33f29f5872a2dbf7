# A job could time the work of a load or an erasure

**Found by** a reader of the privacy argument, and listed as two known issues of 0.4.0.

**How it showed.** The first job after a load of one new patient took about a millisecond longer than after an empty load. A job that met an erasure took up to a fifth of a second more for each year if the patient had rows.

**Cause.** A scan applied unmerged loads and built their segments itself, and went on as soon as that was done. An erasure decoded only the days on which its patients might have rows.

**Fix.** Such a scan goes on only at [a tick of the node's clock](../waiting-for-a-tick.md), and an erasure decodes every day. Work that outlasts a tick still shows in whole ticks, which is a known issue.

**Cost.** That scan waits up to half a second, or 2 s after a large load. A small erasure takes about twice the processor time.

**Tests.** `TestTheFirstScanAfterALoadDoesNotShowHowLongItsWorkTook` and `TestAnErasureDecodesTheSameDaysWhoeverItNames`.
