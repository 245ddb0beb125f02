# RTP twins are declared, and replayed audio is dropped where the lanes meet

## The problem

Two nodes with one SSRC were taken for twins. Separate encoders then [took the air from each other](../bugs/speakers/one-ssrc-takes-turns.md).
A real twin that restarted in a pause had to guess how the other counted, and [repeated packets](../bugs/speakers/twin-restarted-in-a-pause.md) when it guessed wrongly.

## What was tried

The figures are seeds of `SourceFaultsTest.twinsRepeatNoPacket` in which a listener heard a packet twice. Each seed has 30 overlapping faults.

| Change | Seeds that repeat | Kept |
|---|---|---|
| Twins are declared, and a new twin holds its packets for up to 200 ms until it matches what is aired | 2 of 40 | Yes |
| Any twin that missed the last packet holds back. Twins also start their counts anew with each base, and a broker adopts the other's base | 3 of 100 | Only the first part |
| In place of the last two, a voice server drops a frame that follows a jump and has the time and bytes of a recent one | 2 of 100 | Yes |
| It checks the 64 frames after a jump, since a jump may go back to before what was played | 1 of 200 | Yes |

The wrong guess was that twins can always be made to count alike. Two that each reach only one broker have no common witness. For the same reason the filter cannot sit in a broker.

In the seed that is left (169), the twins reach different brokers, and a broker, both bridges and a twin's node restart within 600 ms. The listener hears a few packets twice.
A trace showed that it was hearing its server and its standby at once. One of them had got its feed back two frames later than the other, so it took those two packets for new when they came again.
The filter therefore moved into `Sequencer`, which the SDK's listener shares with the voice server. A browser has no such filter, since a WebSocket's frames do not carry their place on the timeline.

The filter also dropped honest audio at first. It never forgot, so a clip of one second that an encoder sent again with the same timestamps lost 50 of 50 packets, however much later it came.
It now forgets after a silence that is longer than twins can be apart.

## Cost

A voice server takes one CRC-32 of each frame, once for each room and not for each listener, and keeps 256 bytes for each room. Each SDK listener does the same. This was not timed.
Two nodes that are not declared twins are a main and a backup: a takeover costs 200 to 300 ms, and repeats nothing.

## A fault found on the way

An RTP stream's first two packets leave together, and the second could overtake the first. A voice server that had played nothing took the second at once, and the first was lost.
`RtpSourceTest` had passed by the luck of its seed. A server whose feed has been alive and silent for 400 ms now waits for the start of the take.
