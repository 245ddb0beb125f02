# A run of hand-offs held up the audio of other rooms

Each change of a room started a paced round of statuses of its own, so rounds overlapped without limit. Answers to `!now`
were not paced at all. `slackMs` counted one room's sockets, although a lost feed makes every room ask at once.

One real voice server had 3,000 WebSocket listeners in a silent room, and one listener in a room with a speaker. The whole
cluster and the load shared two cores of a busy machine, without TLS, so the figures are rough. Each was taken twice.

| That one listener's longest gap | A round for each change | One queue for the server |
|---|---|---|
| Nothing happens | 40 and 180 ms | 56 and 73 ms |
| All ask at once, every 1.2 s | 53 and 65 ms | 66 and 69 ms |
| A hand-off every 2 s | 48 and 77 ms | 86 and 83 ms |
| 20 hand-offs in a row | 460 and 820 ms, with about 18 and 40 frames missing | 217 and 113 ms, with at most 2 missing |

`StatusQueue` holds each socket at most once, and has one pace for all rooms. The guess that asking at once would hold up
the audio was wrong at this size. Pacing the answers made the slowest take 211 and 297 ms instead of 167 and 178 ms, of the
300 ms and a round trip that a client allows. They go through the queue all the same, so that the pace bounds both kinds of status together.
