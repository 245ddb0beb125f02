# OBS could not end its WHIP session

**Found by** a reading of OBS's WHIP output beside ours; it was not run.

**How it showed.** OBS puts a relative `Location` in place of the whole path, so its `DELETE` would go to `/sessions/NAME` and get 404, and the source would stay for 8 s.

**Cause.** The `Location` is relative, so that it works behind any proxy.

**Fix.** That path deletes a session too. Where `public_url` has a path prefix, which OBS would lose, WHIP's `Location` is a whole URL.

**Cost.** None.

**Test.** `EdgeRoutesTest.anEncoderThatTakesTheLocationForAWholePathCanHangUp`.
