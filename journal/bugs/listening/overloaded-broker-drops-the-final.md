# An overloaded broker dropped the largest room's audio with the small rooms'

**Found by** [a full-size run beside 10,000 rooms](../../measurements/the-final-at-full-size.md), whose final had gaps of 18 s.

**Cause.** A broker opened every datagram in turn. Once it was behind, all rooms' frames grew too old alike, and then the socket dropped them, along with the votes for its lease
and the registry's probes. So its rooms went to a spare, which filled in turn.

**Fix.** Subscriptions carry the number of listeners. A broker that is behind drops speakers' datagrams unopened once they have waited 50 to 160 ms (`Triage`): those without the floor first,
then ever larger rooms, and never the largest room's holder. It stops as soon as the socket is empty.
The first version then asked every small room for the frames that it had dropped, which brought the work straight back. It no longer asks for those.

**A bug that the first version caused.** It went by how long the socket had not been empty. Beside 8,000 idle speakers on starved cores that could be seconds, with a short queue:
twelve small rooms then had gaps of up to 2 s in a deploy, and the unanswered speakers dialled again. It now goes by each datagram's own wait, from the kernel's stamp, so it drops only the excess.
It also spares audio while it drops four idle speakers' datagrams for each frame (`BusyBrokerTest.noRoomIsShedFromABacklogThatIsMostlyIdleSpeakers`).

**On real processes,** with the first version and a room of 40 beside 250 talking rooms, all brokers were stopped for 60 ms at a time and continued for under 1 ms, for 12 s. One run each, on shared cores:

| | The room's frames over the whole run | Its worst gap | Frames refused for want of a lease |
|---|---|---|---|
| Before | 94.7% | 982 ms | 7,206 |
| After | 99.7% | 514 ms | 0 |

The 514 ms came in a second in which the socket still overflowed. With so little CPU, reading alone is too much.

**Considered.** Judging by the round trips to the bridges would also see a full network link. But a route that has merely grown longer would then shed rooms for good.
The loop's load is no sign either: a loop can be full and on time. Placement still counts rooms alone.

**Cost.** A byte or three in each subscription, and the kernel's stamp on each datagram at a broker. While a broker is behind, its small rooms lose audio on that lane.

**Test.** `BusyBrokerTest.smallRoomsGiveWayToALargeOneAndComeBack`: at three times what the brokers can do, the room played 20 frames of 150 before, and plays all now.

**Still open.** A broker cannot see that its own network link is full, and dropping does not help once reading alone fills its thread.
`KnownLaneGapsTest.brokersThatCannotSendAllShedSmallRoomsFirst` shows the first, and is expected to fail.
