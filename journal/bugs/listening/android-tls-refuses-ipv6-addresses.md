# On Android, no tunnel opened to a gateway named by an IPv6 address

**Found by** a model-run comparison of the code with its platforms' documents.

**How it showed.** Conscrypt's verifier refused `[2001:db8::7]`, and took `2001:db8::7`.

**Cause.** The SDK gave TLS the URL's host, with brackets and often in the long form. Conscrypt compares addresses as text.

**Fix.** It gives the short form, with no brackets. This has not run on a phone.

**Cost.** None.

**Test.** `TlsNameTest`.
