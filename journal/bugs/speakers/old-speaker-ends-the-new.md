# A replaced speaker came back, took the air and ended its successor

**Found by** a model-run test in which a caster's first device lost its network, and came back after a broker had been replaced. A reading of the cause found the same after a broker's restart.

**How it showed.** Listeners heard the abandoned device, and the live one ended with `REPLACED`, in about half of the rooms.

**Cause.** Of two applications, the one with the higher base is the later. A broker that did not hear the new one raised the old one's base above it, and the other broker believed that base.

**Fix.** Only a broker that holds the room's slot and a lease raises a source that has a base. That needs no new SDK.
Such a broker may still not hear the successor, as after its restart. So an application now sets `defers` too, while the other broker refuses it or has yet to answer, and is not raised meanwhile. An older SDK does not, and keeps that case.

A second model-run test then found two more ways in. If the successor was away for over 5 s, nothing kept the old one out; and an old one that only one broker refused never ended, and won when that broker restarted.
So a broker now remembers the newest application, and the SDK ends when either broker has said `REPLACED` for 1.5 s.

That memory went with a restart, and a third test found that it never held a device which had slept without the floor. If the successor was away then or later, the lane's bookmark even raised the old one above it. So a bookmark now names the newest application and its base, also while an encoder covers,
and a broker refuses any other application whose base is lower. A new one that was numbered too low looks the same, except to a broker that it came to without a base in the present tenure of the slot: that one raises it.
A new broker may leave a bookmark before it has heard the last, so the registry and the broker keep the newest application of both.

A test of that fix found that a broker still forgot a speaker who was away while a guest had the floor. It now keeps the newest application of the last 10,000 who left, in about 2 MB.

**Still open.** A bookmark is of frames. If the successor has not been heard under the present grant and both brokers restart, the old one is heard until the successor is back, which then wins.
Closing that takes a record in the registry's log for every speaker who connects, with or without the floor, which was not built.
A new application is refused wrongly, until it is opened again, if one broker numbers it below the last while the other cannot be reached, and either lacks the bookmark. That takes a cluster clock that has gone back, or bases that ran ahead of it.
The simulation shows it with a clock that goes back a minute and a cut of 3 s. After a cut of 1 s the first hello still arrives, with no base, and all is well.
The brokers cannot mend it. Let one device reach only broker A, and another only broker B: each broker sees the same whichever came first, except by the clock. That same record in the log would order them.
A device could tell its age, but its clock stops while it sleeps, so the old one would pass for the new in the commonest case. Neither was built.

**Cost.** A replaced application no longer comes back on air when its successor has gone. An application that has lost both brokers, and must be raised above an encoder that covered for it, waits for the second broker's answer or 300 ms.
A bookmark is up to 17 bytes longer, on the wire and in the registry's log and snapshot. No release has stored one. Not measured.

**Test.** `ReplacedSourceTest`, of which `orIfBothBrokersRestartedThenToo` is expected to fail. So is `SourcesTest.orIfTheClustersClockWentBackSinceTheLastOneCame`.

**Later.** What was left open here was taken up in [a redesign](../../decisions/source-numbering.md).
