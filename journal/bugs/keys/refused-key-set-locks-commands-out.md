# A mistyped `aud` on the cluster's own key locked the commands out

**Found by** a model-run test of [an earlier fix](rotate-token-drops-audience.md), on real processes.

**How it showed.** The own key was given `"aud": ["app", "web"]`. Nodes refused the file and kept their last good set, and then refused every command's token.

**Cause.** The commands minted the list's text as their `aud`, from a listing that no node had taken.

**Fix.** They pass over a listing of the own key that nodes would refuse. Passing over the whole of a refused set is simpler, but a mistake in another key would then cost the commands an audience that is in force.

**Left open.** If the set in force gives the own key an `aud` or `iss`, and the file is broken or no longer has a good listing of it, the commands are refused until the file is mended. Only the running nodes know the set in force.

**Cost.** None.

**Tests.** `KeyFilesTest.mintsForNoListingOfItsKey…` and `keepsItsAudienceWhileAnotherListing…`. `keepsItsAudienceWhileItsOnlyListing…` is expected to fail.
