# Players mix a stage themselves

## The problem

The relay now forwards each voice of a stage as its own track. Every client assumed one ordered stream: one mark, one decoder, one jitter
buffer, and in a browser one RTP stream that the browser itself decodes. A voice heard the others from a second mix, over a second pair of
connections, so going on stage meant a change of source. The targets were that order, age and the 500 ms bound hold for each voice, that
no app is handed interleaved voices unasked, and that a voice is heard at most 10 ms later than a lone holder.

## The listener's gate

| Option | Verdict |
|---|---|
| A second gate for tracks | Not built. The waits for holes, copies and covers are 200 lines that were tuned on lossy links, and would exist twice |
| One order for the whole body, as the server sends it | Not built. A listener's two servers interleave voices differently, so no mark would mean the same at both, and one voice's hole would stop the others |
| **The same gate, with its marks moved into a `Stream` for each voice** | Built. The link's figures stay shared. Fences between streams (the floor's grant, the lanes' epochs) are checked once, as a frame leaves |

A datagram names only the frame before it. So once that shows a loss, every voice waits at its own holes for 400 ms, and otherwise a hole is
taken to come from upstream. A request names one voice's mark, and the server sends all that follows it.

In the simulation, three voices on a link that loses 5% each way, for 20 s: of each voice's 1,000 frames, 996 to 997 were decoded at a round
trip of 20 ms, and 991 to 993 at 100 ms. About three of those are still on their way when the count is taken. At 100 ms, the first seconds
lose more, until copies have been asked for. Through a killed or paused server, a killed broker and a killed bridge, no voice had a gap of 100 ms.

The player's second connection, to the brokers, is gone with its token renewal. It now drops its own track by name.

## The silence gate

It is in `SpeakerMachine`, so the microphone, the C library, `speak` and the edge share it. A fixed threshold of -55 dBFS was the first idea. It
never closes in a room whose noise is at -50, and cuts a quiet source that the stage turns up by 20 dB. So a frame is sound if it is 9 dB above
the quietest of the last 1.5 to 3 s, always from -45 dBFS, and never below -70. Steady music is therefore never taken for background.

The 40 ms before the opening frame are sent with it, under its level. That burst looked like jitter to both players, and would have made each word 40 ms later:

- `Playout` took the first frame of a take for the quickest. A voice now keeps its schedule when its timeline goes on. In the simulation a word
  after a silence reaches the decoder after 61.2 ms, the same as a lone holder's. A voice's very first words can still be up to 40 ms later.
- A browser gave the first frame a whole cushion. It now takes off what the frame was held for.

A browser still uploads its silences to the edge, which gates them. Its two ways are weighed against each other by their packets, so one that
stopped in a silence would count as idle, and a dead one would not be noticed before the next word.

## Voices by WebRTC

| Option | Verdict |
|---|---|
| Three more RTP streams, which the browser decodes | Not built. Each would need its own shared numbering for the standby, both servers would have to agree on which voice has which stream, and gain and names would need a side channel that is in step |
| Turn to WebSocket when a stage begins | Not built. It leaves a hole, and puts a conversation behind TCP's retransmissions |
| Send voices on the socket that brings the status | Not built. That has no standby |
| **Send the WebSocket's messages inside the one RTP stream** | Built. A worker takes them out before the browser's jitter buffer. They have SRTP, its copies and its standby as they were, and the client's gate drops repeats, so a standby need skip nothing |

What it costs: every WebRTC listener of the browser client passes its packets through that worker, and voices do without the browser's own
jitter buffer. They get Opus's concealment for up to two lost frames, but no in-band FEC and no stretching.

A browser's voices had the WebSocket player's fixed cushion of 60 ms at first. From a tone's start at the microphone to its start in the
listener's stream, in one Chromium on a busy machine, as the median of ten:

| ms, by run | Lone holder | Voice, fixed cushion | Voice, adapting cushion |
|---|---|---|---|
| WebRTC | 82, 174, 88, 83 | 113 | 83, 84, 79 |
| WebSocket | 133, 115, 123, 135 | 123 | 91, 92, 81 |

The lone holder's first run is the one beside the fixed cushion. In its 174, the browser's own buffer had grown, as it does after a stall.

The cushion now starts at 30 ms, grows by what a late frame lacked, and shrinks by 5 ms for each second of speech. The limiter is the browser's
compressor, which looks 6 ms ahead. The Java player's looks ahead only within its block.

## Echo

Chromium played a room into a PulseAudio null sink, whose monitor was its microphone. The microphone's level was -24 dBFS without echo
cancellation. With it, it was -93 and -95 for a lone speaker by WebRTC and by WebSocket, and -95 for a stage's voice by either. That echo is
linear and even, so it shows only that the canceller is given our sound. No other browser and no phone was tried.

## CPU

For 20 ms of synthesised speech, the Java player's thread took 93 to 105 µs for a lone holder, 97 to 104 for one voice, and 280 to 325 for three,
which is 1.5% of a core. Nine more voices that are silent added nothing. These are three warm runs on a busy Xeon. Nearly all of it is Concentus.

## Through faults

Three browsers and a Java player, on seven cores of a busy machine, as `conversation.test.ts` runs them: no gap was over 43 ms when a broker
and then a voice server were killed. On three cores, which is half of what the browser tests ask for, the same run had gaps of 789 ms and failed.

Beside 300 other stages (`OTHER_STAGES=300`), on the same seven cores, the longest gap was 256 ms, in the voice whose way in was the killed server.
The other stages had 99.999% of their frames, and none wrong. With 2,000, the load had not finished starting after five minutes on those cores.

That try showed twelve stages being mixed, though nobody had asked for one stream. The cell's canary was a listener of the old kind, and took up a
mixer in each room that it visited. It now takes tracks, and the test checks that nothing is mixed.
