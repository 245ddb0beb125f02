# The registry deposed both of a room's healthy brokers

**Found by** two model-run tests, one of the floor under faults and one that judged clients' records.

**How it showed.** A leader that was cut from a room's two brokers deposed both: 0.8 to 2 s of silence. A registry that came back from
a cut did the same to far brokers, whose answers came last: 650 ms.

**Cause.** "The other lane carries on" was true if any slot of that lane answered, not the one that the rooms use. And the leader's own
isolation counted as the brokers' silence.

**Fix.** Bridges report which brokers answer them. A silent broker may be carrying until most cells miss it too. Until then it is deposed
only if the other broker of each of its rooms has answered throughout the last 0.6 s, is not being deposed, and reaches every cell that it may. A hand-off that
gives up on a broker goes by the same rule.

**Cost.** A dead broker that no other stands in for is deposed after about 0.9 s, not 0.6. A hand-off stays pending while its silent broker
is some cell's only one. A bridge's regular report is longer by its brokers' names.

**Tests.** `NeededLaneTest.deposesNeitherOfARoomsBrokersWhenOnlyTheRegistryMissesThem`, `deposesNoFarBrokerWhenACutOffRegistryComesBack`.
