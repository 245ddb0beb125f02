# A listener that resumed while offline sometimes died

**Found by** a model-run test of the players.

**How it showed.** On starved cores, about 1 in 400 ended with `FAILED` and a `NullPointerException`.

**Cause.** Opening a tunnel read the relay's gateways twice: to choose one, and for its URL. A look-up on another thread could replace them in between.

**Fix.** It reads them once.

**Cost.** None.

**Test.** `ChangingDoorsTest`, whose gateways differ at every reading.
