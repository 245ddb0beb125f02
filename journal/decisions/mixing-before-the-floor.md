# Mixing several voices before the floor

## The problem

A cast has two or three people who talk over each other, and game sound. The floor has one holder, and every promise is about one stream. So the voices must become one stream before the floor, and the thing that mixes them must survive the loss of a machine.

## Where the mixers run

| Option | For | Against |
|---|---|---|
| A role of its own | Scales apart from the brokers | Needs a port (a node's eight are taken), placement, health, replacement, drains and a place in every layout |
| An application on the SDK, with a hidden room for each voice | No change in the relay; a trial added 57 ms | Each voice crosses a cell first, tokens name the wrong room, and fencing a voice needs two barriers |
| Each broker mixes for its own lane | No failover at all | Voice servers take the first copy of each frame, and two Opus encoders' frames cannot alternate |
| **Threads of the room's two brokers' nodes, as two yielding sources of the speaker `@stage`** | Placement on two machines, replacement, takeover, numbering and checkpoints all exist | Uses the broker's machine, so the number of stages for each slot is limited |

Only the last was built.

## How a voice is fenced

Taking a voice off is a hand-off from `@stage` to `@stage`, under a new grant. A broker labels each voice's frame with the floor's grant, and a mixer puts it into no mix of another grant. The barrier is unchanged, and it covers a paused mixer, whose mix has the old grant.
It costs listeners a hand-off's silence. A fence with no new grant would cost none, but a later fence overtakes an earlier one and passes the floor, so it would have needed a second kind of barrier.

The voices that stay keep the grant under which they came on. Otherwise a microphone that is bound to one grant, as the room page's is, would close whenever somebody else left.

## Who is talking

The names ride in the padding of the mix's Opus packets, at each change and twice a second. A field in the frame would have changed every format on the way, for every room. A question from each listener, as for a speaker's name, would be a million questions several times a second.

## What each voice hears

The mixer encodes the sum of the others for each voice that asks, and it returns over the speaker's own two sessions. Sending each voice the others' packets would save those encoders, but every client would need three decoders and a mixer.

## A late voice

A mix is as old as its oldest voice, so one voice that is 300 ms late would make far listeners drop everybody. A listener 200 ms away has 180 ms for all that comes before its server. So frames over 170 ms old are left out, unless all voices are about that late.

## What went wrong

The first version opened a forwarder's flow for a voice as for any admitted speaker. The first voices share the floor's grant, so their packets went straight to listeners, in place of the mix. Six of eleven tests of the sound still passed, since each tone was there on average. Those that judge every frame found it.

Random changes of the stage under random faults then failed for 16 seeds of 30, in three ways:

- A voice that was taken off was cut at once. When a whole cast was replaced while a broker died, the room was silent for up to 2.1 s. Voices that make way for others now talk on, as a speaker does in a hand-off.
- With the two brokers' machines cut from each other, each mixer is live in its own lane. The second began with the 20 ms that the first had just played. It now begins with 40 ms of silence, which shuts the first out, and then plays only what has come since.
  A shared timeline, as RTP twins have, would cover lanes of any distance. It was not built: it ties takeover to two wall clocks, and a drift of a second would be a second's gap.
- The same happened when a mixer that was already live got a higher base, and when both began a new grant. The silence now comes in those cases too.

A silent microphone was first told by Opus's flag for voice activity. Packets from libopus showed that loud, steady noise has none either, so the first gain is read too.

## Which mixer is live

At first, whichever connected first. With brokers 150 ms apart, the far one adds that whole round trip. Each broker now tells the mixers how old the voices are when they come, and the farther one gives way.
A mixer is given up after 150 ms, and not the 300 of an encoder. That took the gap from 347 ms to about 200, which leaves time for a far mixer to take over within 500.

## CPU

These are CPU times on a busy machine, for 20 ms of a stage with four voices, three of which hear the others.

| Part | Time |
|---|---|
| Decoding one voice | 0.09 ms |
| Encoding as a microphone does (hybrid, complexity 5, with FEC) | 0.41 ms |
| Encoding in CELT, at complexity 5 and at 0 | 0.12 and 0.05 ms |
| The whole, with four encoders of the first kind | 2.5 ms |
| The whole, with the three monitors in CELT at complexity 0 and twice the bit rate | 1.0 ms |
| The same with only the quick compiler | 1.3 ms |

The optimising compiler spent about 18 s on the codec, so the first 8,000 blocks took 32 s of the process's CPU, against 16 s without it. That falls on the start of a show, and again on the mixer that takes over. So the codec is left to the quick compiler.
