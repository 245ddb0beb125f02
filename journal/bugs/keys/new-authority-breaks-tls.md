# Replacing the authority broke TLS

**Found by** a model-run test of the operator's tools.

**How it showed.** With an authority whose key identifier is not a SHA-1, or whose key file was still the old one, `keys issue --renew-tls` exited 0 and no client could reach the API.

**Cause.** Certificates named their authority by an identifier that we reckoned ourselves, and nothing compared the key with the certificate.

**Fix.** They repeat the identifier that the authority states, and each is verified before it is written.

**Cost.** None.

**Test.** `KeyFilesTest.namesItsAuthorityAsThatNamesItself` and `anAuthorityWithAnothersKeyReplacesNoCertificate`.
