# A new issuer let revoked people back in

**Found by** a reader of the manual's limits.

**How it showed.** An operator revokes a person, and later moves sign-on to another issuer URL. That person's next token made a new user, who could spend.

**Cause.** A user of a provider is an issuer and a subject, and a revocation belongs to the user.

**Fix.** A new user whose name at the provider is that of a revoked user is added with no token, until `ration user admit`. The name can't stand for the identity, since an address may pass to somebody else. But it can safely deny.

**The first fix missed names that no user can have,** such as an address with an apostrophe, as a tester of the stores found. Those users were named by a hash of their identity, which changes with the issuer.
They are now named by a hash of the name. A revoked user's `sub` denies too, which covers those whom an earlier release has named. That fix had also dropped the warning from `--new-users`, which is back for those whose name changes.

**Cost.** Somebody who inherits a revoked person's address needs an operator once. So does somebody who has a revoked person's `sub` at another provider. A person whose name and `sub` both change is still a stranger, and limits are not carried over.

**Tests.** `TestARevokedPersonStaysOutUnderANewIssuer` and `TestARevokedPersonWhoseNameNoUserCanHaveStaysOutUnderANewIssuer`
