# A node on a read-only disk left the console blank

**Found by** a trial of the clients. Behind the manual's nginx, none of ten visits showed the sign-in form.

**Cause.** A node that stands by answered the console's files with 503, and the proxy sent it every third.

**Fix.** It serves them, since they need no disk. It costs nothing.

**Test.** `TestNodeOnAReadOnlyDiskSaysSoAndRecovers`.
