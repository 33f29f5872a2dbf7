# One silent connection between two nodes was never replaced

Found by a trial of leads in the core. A proxy stopped carrying the connection for large calls. Loads and large scans hung for good, and the peer counted as up.

**Cause.** Bytes on any lane were a sign of life for all three, and pings took only the quickest.

**Fix.** Each lane owes its own sign of life, while it has sent something or may have to bring a reply. It is pinged after two seconds, and hung up after eight.
`TestOneSilentConnectionIsReplacedWhileTheOthersLive` shows it.

Calls that move blocks or answers also had fixed deadlines, which a slow link could never meet (found by reading). `CallWithin` ends one only after a whole period in which
nothing large has moved: `TestACallOutlastsItsLimitWhileItsBytesMove`.

**Cost.** A ping and its answer on a lane that has been quiet for two seconds after a message.
