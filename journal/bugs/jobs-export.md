# `ration jobs export` left answers out

**Found by:** a trial of the operator's tools.

**How it showed:** While a shard had no majority it left that shard's answers out with exit 0, and one lost answer ended it for good.

**Cause:** It kept only the jobs that the list showed as answered, and stopped at the first failure.

**Fix:** The command was an unreleased feature, and is taken out.

**Test:** None: nothing of it is left.
