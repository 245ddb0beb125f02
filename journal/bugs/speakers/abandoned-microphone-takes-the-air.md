# An abandoned microphone took the air from its successor

**Found by** a model-run test of the players.

**How it showed.** A laptop was offline for 310 s, and its caster went on from a phone. When the laptop came back, the room heard it, and the phone ended with `REPLACED`. If the floor had passed to somebody else instead, the laptop's app was never told, and showed "on air" for good.

**Cause.** Its token and its pass had expired. The microphone then made a new speaker, which the brokers ranked as the newest device, and which did not know what the app had last been told.

**Fix.** The same speaker takes the new token, and keeps its source and its base. Its first status tells the floor again. `Speaker.renew` offers this to apps, and `stagecast_join` does it after `TOKEN_EXPIRED`.

**Cost.** A microphone whose source gives a token for another participant or room now fails, and says why.

**Test.** `TranslatedClientTest.aReplacedSpeakerThatRenewsItsTokenLeavesTheAirToItsSuccessor` and `.aSpeakerThatRenewsItsTokenIsToldWhetherItStillHasTheFloor`.
