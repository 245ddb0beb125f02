# WHIP, RTP and WebSockets without a second relay

The edges had to reuse admission, fencing and the lanes. They run on the voice server's thread: a listener is seated
through `LocalListeners`, and a speaker is the SDK's own `SpeakerMachine`, run with the caller's token.

## A second encoder

At first a waiting speaker took over when the live one stopped pinging the brokers. That cannot work for WHIP: when
ffmpeg dies, its node goes on pinging until ICE gives up 8 s later. Closing the speaker after 200 ms without a packet
would fix that, but an encoder that sends one packet every 400 ms in silence would then reconnect each time and lose the
first word. So a ping now says whether its source is idle, and an idle source gives way to one that has audio. With real
ffmpeg killed, a listener in another cell saw gaps of 245 and 300 ms.

## RTP twins

Two nodes that get the same packets must number them alike, although they may start hours apart and RTP counts to only
65,535. Each unwraps the sequence against the highest count that the brokers have admitted. The timestamp is deliberately
not unwrapped: twins would then disagree for good, whereas now both step back once a day, and players treat that as a new
take.

Taking a packet's arrival as its capture time would let a node that was paused send its whole backlog as fresh audio.
`RtpStream` charges each packet with how late it is by its own timestamp, and believes a new offset only after 500 ms.

## Two kinds of WebSocket

The Java SDK sends its native datagrams through a tunnel, so its standby, tickets and age check all work unchanged, at the
price of a UDP hop inside the node. There is one tunnel for each server, ending on that server's own node: with a single
gateway, its death would take the primary and the standby together.

A browser cannot reuse that code, and porting the handshake and the standby logic would have made a second SDK to keep
right. It gets plain frames, with a round-trip bound on the server's clock for their age. It has no standby, which
docs/browsers.md says.

The tunnel was at first tested only without TLS and with one door. Reading it for a failover test showed that it dialled the
door's name rather than its address. Behind one DNS name, which is how we tell people to deploy, every tunnel would go to the
first address and stay dead with that node. `TunnelTest` gives all doors one name that resolves to nothing.

The browser's player only ever added to its queue. Firefox and WebKit both showed 180-200 ms of latency on an idle local link,
left over from a burst at start-up, until the connection was replaced. `Playhead` now skips whatever part of the
queue was never needed in two seconds. WebKit then settled at 72-92 ms.

## Android

The first check against API level 26 failed on `RandomGenerator`, which Android has only from version 15 and which was in
`Env` itself. `Env` now hands out a `Random`. The rest were `Stream.toList` and three overloads. The check caught a new
`nextLong(bound)` within minutes of being turned on.

## What a WHEP listener costs

The first version sealed packets with the JDK's GCM. At 2,300 listeners on one core the median latency was 8-9 ms, but p99
was 74-157 ms in three runs. The collector's log showed a cycle of about 25 ms every 0.7 s: the cipher leaves 1,200 bytes
of garbage for each packet. `GcmSealer` joins the JDK's AES to Bouncy Castle's multiplication and leaves none, for about
the same CPU (560-730 ns a packet against 400-830, on a busy core). Commit 8114e14 still has the JDK's. Afterwards the
same load gave p99s of 19, 24 and 346 ms. The usual run got much better, and a rare long stall remained. `JoinPace`, which spaces joins by the spare time, did not
cure it either: [sharing-a-core.md](sharing-a-core.md) has its cause.
