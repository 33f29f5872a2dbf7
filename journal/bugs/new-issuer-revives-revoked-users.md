# A new issuer let revoked people back in

**Found by** a reader of the manual's limits.

**How it showed.** An operator revokes a person, and later moves sign-on to another issuer URL. That person's next token made a new user, who could spend.

**Cause.** A user of a provider is an issuer and a subject, and a revocation belongs to the user.

**Fix.** A new user whose name at the provider is that of a revoked user is added with no token, until `ration user admit`. The name can't stand for the identity, since an address may pass to somebody else. But it can safely deny.

**Cost.** Somebody who inherits a revoked person's address needs an operator once. A person whose name changes with the issuer is still a stranger, and limits are not carried over.

**Test.** `TestARevokedPersonStaysOutUnderANewIssuer`
