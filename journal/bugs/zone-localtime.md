# `zone: localtime` made a row's day depend on the machine

**Found by** a trial of leads in the tools. The same 100 visits, appended from two machines, lay on two days.

**Cause.** Go prefers the machine's folder of zones to its own copy, and Debian links `localtime` there to the machine's zone.

**Fix.** A new schema's zone must start with a capital, as every IANA name does. That also refuses `posixrules` and `right/…`. A stored
dataset with `localtime` still opens and loads local times, and a load stops at a timestamp with an offset.

**Test.** `TestAZoneMustMeanTheSameOnEveryMachine`. **Left.** Two machines with zone files of different ages can still disagree about a zone
whose rules have just changed.
