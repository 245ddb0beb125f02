# A token for another service was accepted

**Found by** a reading of the code.

**How it showed.** With an identity provider's key that was listed with no `aud`, a token with `"aud": "shop"` and `"role": "admin"` opened the API.

**Cause.** A key with no audience took any. RFC 7519 (4.1.3) says that a token must be refused by whoever its `aud` does not name.

**Fix.** Such a key takes only tokens with no `aud`.

**Cost.** A backend that puts `aud` in its tokens must give its key that `aud` in `jwks.json` before the upgrade. A provider that signs other services' tokens with no `aud` at all still needs `aud` on its key.

**Test.** `JwksTokensTest.takesFromASharedKeyOnlyTheTokensThatAreMeantForTheRelay`.
