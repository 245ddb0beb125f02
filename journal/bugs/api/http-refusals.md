# A 413 had no body, and a whole URL as a target got 404

**Found by** a reading of the code against RFC 9112.

**How it showed.** The API's 413 lacked the JSON error that every other refusal has, and overtook the answers to earlier requests on its connection. `GET http://host/path` found no route.

**Cause.** Netty's aggregator wrote the 413 itself, and the target was taken for a path.

**Fix.** `Bodies` passes a long body on as a failed request, which is answered like any other. A target loses its scheme and authority first.

**Cost.** None.

**Test.** `HttpServerTest.aBodyThatIsTooLongIsRefusedInWordsAndInItsTurn` and `takesAWholeUrlAsATarget`.
