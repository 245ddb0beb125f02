# A WHEP redirect showed the token in its URL

**Found by.** A model-run reading of the docs against the promises.

**How it showed.** A full or draining node answered 307 with `?token=…`. Any proxy's log then held a token that opened the room, and could replace its listener.

**Cause.** A browser drops `Authorization` between origins, so the URL was the only carrier.

**Fix.** The token is encrypted under the offer, which a 307 has the player post again. The offer has a random ICE password, and whoever reads bodies has read the header too.
A key shared by the nodes was not used: those of different cells have none, and a logged URL could have been replayed with another offer.

**Cost.** The URL is a third longer. A client that follows the redirect with a new offer must send `Authorization` again.

**Test.** `EdgesTest.aRedirectDoesNotShowTheToken`.
