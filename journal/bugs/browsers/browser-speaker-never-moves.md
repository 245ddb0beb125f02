# A browser speaker stayed on a node that reached no broker

**Found by.** A reading of the code.

**How it showed.** The speaker was `connected` and unheard, and never tried its other URLs.

**Cause.** A speaker's status never had `move` set.

**Fix.** It is set while the node reaches neither broker. A speaker then connects again at once, and keeps the old connection until it has a new one. With a real node cut from its brokers, the room was silent for 0.9 s.

**Cost.** A speaker whose brokers both pause for 700 ms changes node needlessly.

**Test.** `recovery.test.ts`: a speaker whose node reaches no broker.
