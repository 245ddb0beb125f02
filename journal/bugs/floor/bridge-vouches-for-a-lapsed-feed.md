# A bridge called its lane alive after its subscription had run out

**Found by** `drill fuzz --sources`, in seed 900184.

**How it showed.** A host with a bridge and a voice server could receive from the other hosts, and not send to them. After 4 s its subscriptions ran out. The standbys covered for 5.5 s, and its listeners then heard nothing until the fault ended.

On three real hosts, a cut of 10 s cost 3,279 ms on 0.4.0, and 76 ms with the fix.

**Cause.** The bridge still heard its broker's pings, and went on repeating what the last pulse had said. So its voice server took the room for merely quiet, and told its listeners that all was well.
Voice servers already judged their bridges by the stream, and not by the link.

**Fix.** Bridges do so too. A slot is alive only while its broker's frames or pulses arrive.

**Cost.** If a cell has had no room of a broker for 4 s, its next first join waits for one round trip to a broker, as the very first always did.

**Test.** `RandomSchedulesTest.listenersLeaveAServerWhoseBridgesSubscriptionHasRunOut`.
