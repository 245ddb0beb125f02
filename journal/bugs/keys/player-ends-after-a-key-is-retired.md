# A player that resumed after a change of the token key ended for good

**Found by** a model-run test of the players.

**How it showed.** Six suspended players of six said `ENDED` with `BAD_TOKEN` when they resumed after `keys retire-tokens`. None asked its source.

**Cause.** A token whose key is retired is refused as bad, and only an expired one was renewed.

**Fix.** Players, microphones and monitors renew for either cause, by the same rule. So does the Swift client, which has not been compiled.

**Cost.** A backend with the wrong key is asked twice before the client ends.

**Test.** `PlayerEndToEndTest.aPlayerAndAMicrophoneReplaceATokenThatNoTrustedKeyHasSigned`.
