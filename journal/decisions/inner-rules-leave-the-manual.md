# Inner rules leave the manual

The manual had grown to 72,000 words, and a newcomer could not tell what to act on. Much of the pages on clients, protocols and design described
thresholds that no user sets, and the SDK's own tuning, beside the rules that a client must follow.

| Option | Outcome |
|---|---|
| Shorten the sentences and keep every fact | Not done. The pages were already too dense to read |
| Merge the four protocol pages | Not done. They hardly repeat each other, and the source and the test client cite them by name |
| Keep what a reader acts on, and move the inner rules here | Chosen. These 22 pages fell from 36,900 words to under 24,000 |

The manual keeps every promise, every wire format that a client needs, and the limits that a client can meet. Fields are left to `openapi.yaml`, the Javadoc and `stagecast.h`.
Below are the sections that lost thresholds, as they stood for 0.6.0. They are not kept up to date, and the code has the last word.

## Listening

### Joining

1. Ask a door for servers, and dial one. Its certificate must have the voice role.
2. Send a `HELLO` as caller 0, with the body `token text | receipt bytes`, and optionally `takes u8`. The receipt is empty on a first join. A
   token may have 880 bytes.
3. Repeat the hello until `Welcome` or `End` comes; that is how a lost `Welcome` is sent again. `Pending` says that the
   join is still being checked or committed. Audio may overtake the `Welcome`, which has its keys. If none follows within 30 to 90 ms, drawn at random, repeat the hello.
4. `Welcome` acknowledges the join: the cell's directory has committed it, and audio starts. `End` refuses it, and no
   seat is held. With no answer, the join is whole or absent within 10 s.
5. Send a `Ping` at once, and then every 3 s. A session ends 7 s after its last ping, or a seat 2.5 s after its
   `Welcome` if no ping has come.

`BUSY`, in answer to a probe or a hello, gives the client a turn: repeat the same message after that time, not before. protocol-door.md
says when the SDK goes on to other servers.

The receipt and the ticket last five minutes. One to two minutes after getting them, at random, send the server `Renew`, and
repeat it every 2.5 s until `Renewed` brings new ones. Send the standby each new ticket in a `Show`, twice since nothing answers it. A standby ends its session with
`TOKEN_EXPIRED` when the newest ticket that it saw lapses. A lapsed ticket is refused for the same reason: then join with the token and the receipt.
In a capped room that is also the answer to a ticket whose seat the server cannot confirm.
`Renewed` also comes unasked after a change of the cluster key, and with `Move` in a capped room, whose next cell wants that receipt. A ticket under a retired key gets no answer at all, so let the token take turns with one that has had none.

An app that has started afresh with a saved ticket joins as caller 1, with the body `empty text | bool 1`, at any server of the ticket's cell. The rest is as above: it gets a new generation, receipt and ticket.
If the ticket is refused for any reason but `OVERLOADED`, `DRAINING` or `UNAVAILABLE`, or gets no answer, join with the token.
The app may have played on after it saved, so it must also play nothing that can have been captured before it started.

A later join of the same participant replaces the earlier one with its first `Ping`, even the client's own: while a join
of its own is unanswered, `REPLACED` from its old server is no reason to stop. When the later join reaches the directory, the earlier session gets a `Challenge`, and its audio waits for the `Proof` or any other request. In a rush, a server also challenges all its listeners when many miss their pings, and holds back the audio of those who do not answer.

### Loss

If `previous` is above the last frame played, datagrams were lost on the way. Hold the later frames and send `Resend`; the
server keeps 400 ms. A jump in sequence that `previous` does not show is a hole from upstream: do not ask for it.
A frame from one server may also overtake another's bundle. So while the other is playing, hold a frame behind a hole until that one's `nextMs` and slack are over, also if `previous` is none.

On a link of over 70 ms that has lately lost datagrams, the SDK holds frames for no longer than a round trip and 60 ms, less what jitter may have added to that measure.
So a gap outlasts the link's own outage by at most a round trip and 100 ms, and a repair that takes longer is given up.
On any link, it holds no frame past the end of its `life_us`, or until a hand-off's silence reaches 500 ms.

The SDK asks after 4 ms and every half round trip, but not of a busy server. In the first 100 ms after a server has turned busy, it asks the standby instead. On an unsteady link it also asks when a datagram is overdue. On a link of over 70 ms that is too long to ask twice in time, or loses over 2%, it sets `repeats`: with bit n (0 to 5), each frame comes again with the one n + 1 later.
Copies end the body, and are not after `previous`. The SDK takes the fewest that leave 0.2% lost, as late as they can be played.
For a player it takes them within 60 ms and one bundle, also on a near link that loses over 2%, and gives a hole up once its copies are past.

### The standby

Dial the standby that your server names, with its voucher, as caller 1 with the body `server text`: the name of your server. Keep the old standby until the new one answers.
If your own join was queued, or your restored ticket was answered with `Pending`, others are waiting too, so the SDK then puts this off for 1.2 to 1.8 s unless its server falls silent.
The standby's `Welcome` has keys of its own and `joined` 0, and its clock needs its own bound. Ping it like the first. If you need it before it has answered, send a ping behind the repeated hello, since the `Welcome` dates audio only from the first. A ticket shown to your own server ends your seat there, so take the new one at once.
Of two hellos to one server, the one that arrives last wins. If the other session has only just begun, it gets `End` with `UNAVAILABLE`.

It starts to play by itself when the cell misses your server, or when that server alone is too slow to reach its listeners. For what the cell cannot see, `Cover` has it play for 1 s; so does an empty name in the hello.

If a server fails around a hand-off, the wait for cover and the hand-off's silence could run into one. Two frames keep them apart: the first of the holder's that has under 250 ms left to live,
and the successor's first. A server that has the time ends its bundles at these. A standby that is not busy sends them singly, with `nextMs` 0, to those who ask:

- `Warn` asks for those of the next 200 ms. If one has already come after the mark, the standby sends its newest frame at once. The SDK warns when a hand-off's silence is one round trip short of 490 ms.
  With a round trip of over 100 ms, it also warns as soon as its server is late.
- Bit 6 of `repeats`, in pings to the standby, asks for the holder's frame of every hand-off. Set it if the round trip is over 160 ms, since a warning could then come too late.

| When | The SDK |
|---|---|
| The server has no feed, or is silent past `nextMs` and a slack, and the standby is not playing | Sends `Cover`, less and less often. The slack is 25 to 115 ms by round trip, and 100 ms more on a link with jitter. On a link that loses datagrams, or for a busy server, it is all that 390 ms less the round trip leaves |
| Nothing has been played for 170 ms less a round trip of up to 70 ms, and no beacon explains that | Sends the standby one `Resend` for all that follows, unless the server is nearly full or stays busy |
| The server is as good as the standby again | Sends `Rest`, until it stops |
| The standby has been the better for 250 to 375 ms (longer if it is full, or the case doubtful), or `Move` arrives | Pings it with `wantsSeat` 1, which seats it with no control node, dials the spare as its standby, and leaves the old server 600 ms later, or once the new one has answered |
| The standby starts to play, and is itself the last spare that was named | Pings it, to be named another |
| Neither plays, 390 ms less a round trip after the last frame | Dials the spare, to play at once. On an unsteady link it is dialled a round trip sooner, behind whichever played last, and asked when it answers |
| That does not help | Shows its ticket to another server of the cell; failing that, or if both answer but deliver nothing for 2 s, joins another cell |

### Overload

`strainMs` is how much longer the last audio took than the quickest to reach the device, and at least 70 while over 6% of the frames are lost.
A device that cannot keep up sends `Behind`, and gets six frames a datagram for 10 s.
A client whose `Pong` says `onPanel` pings at each change of 25 ms or so. Such a ping may go unanswered. If the queue lasts, the server sends that listener less, and marks its audio busy.
A standby sends one frame in six, or none behind a long queue, to a listener who has been covered for 2 s, or less on a full link, unless it renews its `Cover` every 333 ms, as the SDK does while the standby is the better.
While audio comes over 330 ms after it was sent, the SDK repeats nothing sooner than three times that, or 2 s.
Once two pings in a row have taken that long, it sends one request for help in 750 ms at most, and dials the spare only if its server falls silent.
After a join that was over 100 ms late, as in a crowd, it asks for no help for up to 10 s, unless its server falls silent or another answers promptly.

### A new address

A server answers a request from a new address with `Challenge`, and sends nothing else there until `Proof` returns the
nonce from that address. It ignores a request from there that is shorter than the challenge's 9 bytes.
So once in each silence, within about 170 ms, the SDK sends its server a `Proof` of 0, which draws nothing at the old address. After any `Challenge` it waits for its server, and gives only that one its mark.

## Finding a server

### What a client does

This is what the SDK does. Finding servers takes two round trips, or one if the first door is in the right cell.

1. Ask one door of the URL at random, and then another about every 150 ms until one gives a usable answer; with one or two doors, leave each 350 ms. Add a fiftieth of the silence so far, up to 60 ms. Once a hundredth of the silence is longer than that sum, wait that long instead, up to 500 ms. Never pause: only further questions outlast a burst of loss.
   Take the doors from all over the list, since neighbours fail together. Doors that earlier answers named take turns with them, so a client that has joined once outlives every door in its URL.
   On their first turn, a listener asks one of them in every cell at once, so a lost region costs it one wait. If its own cell is first, it then starts at step 3.
2. Take the referrals of the first answer. Ask two doors of the first cell, with step 2.
3. After a round of 60 ms plus 1.5 times what the first answer took, ask its other two doors, and two of each of the next two cells. Go on down the list in each round.
4. Take the offer of the best cell. Pass over a cell at once if it refuses (for `UNAVAILABLE`, at two doors, since one may have just started), and after two rounds if it is silent. If the offer has a wait, report `OVERLOADED`, and start again after that time (5 s at most) and up to a quarter more.
5. If four rounds bring no offer, pause for a random time of up to a quarter of the search so far (a limit of 200 ms to 2 s), and start again at the next door with step 1.

A listener then dials the servers that it was given:

1. Probe the first. If it has no seat, or is silent for one round, probe all the others at once.
2. Send a hello to the first that makes an offer, and drop the others. Never have two hellos under way, since the later join would replace the earlier.
3. If all are silent for a round, ask a door again, once. Take a late offer too.
4. After `BUSY` or `End` with a delay, leave that server alone for that long. The delay says nothing of other servers, so ask a door again after 1.5 s of it. Stay if the hello has a place in the server's queue.
5. When the list is used up, pause as in step 5 above. So retries slow down for as long as an overload lasts.

One door's `NO_SUCH_ROOM` proves nothing, since its catalog may be behind or its cell may be sick. Believe it only when 900 ms of asking have brought nothing better.
If the servers of a cell accept and deliver nothing, put that cell last for 15 seconds.

A speaker takes the first answer of kind 2, and asks again, starting at the next door, when its brokers stay silent, refuse or have no lease. The doors that an answer named take turns with the URL's.

### The time of day

A speaker with a far broker should ask a door for the time, so that its frames do not look older than they are. This is optional.

| Datagram | Fields after the type |
|---|---|
| `TIME_QUERY` | `u64 nonce`, then zeros up to 400 bytes |
| `TIME` | `u64 nonce`, `u64` Unix time in ms, the server's certificate, and `sign(its key, "time of day", that u64)` |

A server that distrusts its own clock does not answer. Check the certificate and the signature, and keep the answer that came quickest. In each `CLOCK`,
send that time plus what your monotonic clock has counted since the answer came, less one part in 1,000, rounded down. Name the cell of that certificate too, so that the room gets a broker nearby.
Send that answer's round trip with it, plus the part that you took off.

The SDK does this if a handshake with a broker took over 40 ms. It first asks all the doors that its `ROUTE` named. Then it asks the quickest and one
other every second, or every 5 s without the floor.

## Speakers and nodes

### Speaking

A speaker keeps one session with each of its room's two brokers, with or without the floor. Its hello's body is:

```
text token, bytes pass, u64 source, bool yields, varint base, [bool defers, varint tokenBytes, [text node, u64 app, bool backup]]
```

| Field | Meaning |
|---|---|
| `pass` | From the last status, or empty. It stands in for the token for five minutes, in the room that it was issued in |
| `source` | Random for each run of the application. Connections that share it must send the same frames |
| `yields` | 0: replace any other source of this participant, except a later one that does not yield either. 1: wait until it has been silent for 300 ms |
| `base` | The highest base that any status has given this source, or 0 |
| `defers` | Optional: 1 if this source yields and is not live, or does not yield and may have been replaced |
| `tokenBytes` | Optional: 0, or the length of a token of up to 4,096 bytes that does not fit: a hello has 1,080 for the token and the last three fields. `token` is then empty, and the broker asks for it with `TOKEN` |
| `node`, `app`, `backup` | Optional, and sent by a voice node that speaks for an encoder: its own name, and what the encoder declared |

Each message starts with a `u8`:

| | Message | From | Fields |
|---|---|---|---|
| 0 | `PING` | speaker | `varint base, bool idle, bool rests, bool defers, bool late, bool hears, bool alone, varint capture_us, u8 voices, sent`, zeros up to 120 bytes in all |
| 1 | `STATUS` | broker | `u64 asked, varint version, varint grant, varint base, varint highest, address? lane A, address? lane B, bytes pass, bool mayRest, varint room, bool keptOut, varint highestMedia, bool leased, address? other A, address? other B`, and `u8 flags` if any is set or more follows: 1 `mayPair`, 2 `onStage`. During a hand-off, `varint version, u8 cue, varint inMs` follow: by that catalog version, a cue will give this speaker the floor (1), take it away (2) or do neither (0). The other two addresses are the same brokers in the other IP family |
| 2 | `CLOCK` | speaker | `u64 asked` (echoed), `varint` its monotonic clock in µs; optionally `varint` the servers' time in ms, with `varint` the round trip in which it was learnt, in µs, and then optionally `text` the nearest cell |
| 3 | `FRAMES` | speaker | Frames, oldest first, to the end of the message |
| 4 | `MISSING` | broker | `varint first, varint last` sequence |
| 5 | `GOODBYE` | speaker | Optionally `sent` |
| 6 | `REFUSED` | broker | `u8` reason; the session is over |
| 7 | `TOKEN` | both | From the broker, nothing: send every piece, and go on repeating the hello. From the speaker, `u8` number from 0, `bytes` piece. Each but the last has 1,080 bytes |
| 8 | `CAST` | broker | `varint` the reading in the `CLOCK` that it answers, `varint` the broker's monotonic clock in µs, and fields that only mixers need |
| 9 | `VOICE` | broker | `varint`, to be ignored, and one frame of the other voices |
| 10 | `LATE` | broker | Nothing. It follows a status if the speaker is a voice whose audio is too late for the mix, and its pings set `capture_us` |
| 11 | `STUCK` | speaker | `varint grant, varint sequence` of the last `VOICE` that it played, if only far lower sequences have come for 130 ms |
| 12 | `LEFT_OFF` | both | Only between mixers and brokers |

- Ping both brokers every 200 ms, and answer every status with `CLOCK`. A broker forgets a speaker after 5 s of silence.
  After 700 ms without a status, dial again, and keep the old session until the new one works.
- When a status names another broker for a lane, dial it, and send frames to the last one too for 400 ms. That one carries the lane until its successor may start.
- A broker that is not `leased` may have been replaced without knowing it. While neither is, ask the doors once a second, and take brokers from such a status only if its version is the highest yet.
- A broker with over 250 sessions sets `mayRest`, unless the participant has a second connection. A source that does not yield, and sends
  no more than 40 ms of audio in 200, may then set `rests` and leave 1 s between answered pings. The 300 and 700 ms grow by that second, and the
  broker repeats a status that nobody asked for until `CLOCK` echoes it. A client may ignore all this.
- Such a broker also sets `mayPair`, except in a main room. The speaker may then rest while it talks, and leave out every second `FRAMES` to that broker, provided that the next follows within 20 ms and repeats the frame that was left out.
  Serve the two lanes in turn, so that one of them gets each frame at once.
- A yielding source sets `idle` when it has had no audio to offer for 200 ms; it then keeps no other source out.
  A source sets `late` when its frames have been over 250 ms old for a second. One that yields then keeps out no source that is in time.
- `sent` is `bool` false, or true and `varint grant, varint first, varint last, varint end_us`: the sequences of the newest take, and when it ended. Recordings count lost words by it.
- `capture_us` is when a frame that left with the ping would have been captured, or the present time if the source has no sound. It may be 0. `voices` is 1 with sound, and 0 without. A broker compares yielding sources by it.
  `alone` says that the other broker has not given this source a `base` in the last 300 ms.
- A broker that is new, paused or cut off hears no other source, so a yielding one goes live only if neither broker does. `keptOut` says that this one does. Until the source is live, it sets `defers` to a broker for 300 ms
  after the other last said so, or was first dialled. One that has been kept out also sets it for the first 700 ms of a new session. A broker does not make a source live while it defers, unless the live one yields too, and has fallen silent there or arrives over 250 ms old.
- A broker reads the speaker's checkpoint from the registry before it answers a hello, for 1 s at most, unless the source is on air at the other broker. Go on repeating the hello.
- A source gets a base, or a higher one, only from a broker that holds the room's slot and a lease. One that does not yield also sets `defers` to a broker, and then gets none, for 1.5 s after the other said `REPLACED`,
  and until the other has answered or had 300 ms for it. Its `base` in a status may be 0 meanwhile.
- A status answers the hello and each ping. Its `grant` is 0 unless this speaker holds the floor, and `highest` is the highest
  sequence that the broker has had from any of its sources, or 0. `highestMedia` is that frame's `media_us`.
- `room` is the room's id. A broker that is cut off may take the token for an ended room of the same name, so hang up on one that names a lower id than the other has, and dial it again.
- Take `grant` and the brokers' addresses from the status with the highest `version`. If an address changes, dial it. During a hand-off a broker may give an older version than it did before.
- Speak while `grant` is not 0, and either broker's `base` is not. A frame's sequence is the highest `base` so far plus the speaker's own count, from 1.
  Set flag bit 1 on the first frame after either changes.
- Send each frame to both brokers, behind the two before it. Send the last datagram before a silence twice more, and answer
  `MISSING` with what is still young. Repeats keep their capture time.
- After a sleep, send no frame from before it once a `CLOCK` has gone out.
- `ROOM_ENDED` and `REMOVED` are final. A broker that cannot be sure which room was meant says `UNAVAILABLE` instead. For any other refusal, try again for 1.5 s: that broker may be behind. `REPLACED` is then final even if the other broker keeps the session.

A ping from a new address is answered there. The rest follows once `CLOCK` has echoed that status from it. Rates and counts are in limits.md.

### Between nodes

Nodes use the same handshake and sessions. A node's hello has its `u8` role, its certificate, and
`sign(node's key, "node hello", derive(dialer key, "binding", nothing))`. Each message starts with a `u8` topic, listed in
`core.mesh.Topic`. These messages are internal, and a client needs none of them.
A node's new session displaces its last, but a ping on the displaced one takes the link back if the new one has been quiet for 50 ms.

## Browsers

### WHEP

A player posts its offer to `/v1/whep`. `HEAD` on that path answers 200, with the `Content-Type` and `Link` that mark a WHEP endpoint.

| Answer to the offer | Meaning |
|---|---|
| 201 | The body is the SDP answer. `Location` is the session's URL, which may be relative to the URL that answered. `DELETE` it to leave. |
| 307 | This server is full or draining, or its cell does not carry the room. Browsers drop `Authorization` between origins, so the new URL holds the token, encrypted under the offer. Post exactly the same offer there. A player is redirected once at most. |
| 400, 415, 422 | The offer is unusable; the body says why. |
| 401, 403, 404, 409, 410 | The body starts with `bad_token`, `token_expired`, `wrong_role`, `removed`, `no_such_room`, `replaced` or `room_ended`. |
| 503 | `overloaded`, `unavailable`, `draining` or `wrong_server`. Wait for `Retry-After`. |

In a rush, the admission queue may delay an answer by up to 3 s. Before that, its TLS handshake may wait up to 20 s, behind queued joins.

A player gets one RTP stream for its whole stay, with RTCP reports about every 5 s. NACK is not offered. Sequence numbers run on through hand-offs and silences, and the timestamp follows real time.
Only consecutive frames of one speaker and one Opus configuration share a packet.

The player's standby starts sending when the first server misses the cell's roll call, and stops when that server is back. It keeps the player only if the server drains, or is unable to play for 2 s.
The two share SRTP keys but no sequence number, so the number jumps forward at a takeover and now and then after one. The timestamp never jumps.
A takeover begins with a packet that holds only padding, and from then on one comes twice a second in silences. With `a=stagecast-beacons:padding` in the offer, one always comes after 160 ms without audio.

### Noticing a lost connection

A change of network kills connections without an error. The browser client finds out like this:

1. After about 300 ms with no audio and no *beacon* (the server's keep-alive message), it asks its servers for a status. On WebRTC a beacon is padding.
2. It waits for a round trip, plus 150 ms, plus the server's `slackMs`.
3. If no server has answered, it reports `reconnecting` with the cause `no_answer`, and connects by WebSocket, which is quickest. It then returns to WebRTC.

`slackMs` is 50 ms for each thousand sockets on the server, standbys included. The server answers at that pace so as not to delay its audio.

If a network stops passing only UDP, the statuses count `packets` that do not arrive. The client notices that within 1.5 s of speech. A listener also leaves a server that has been cut off from the audio for 1.5 s.

These silences were measured with the browser client in Chromium:

| Event | Silence |
|---|---|
| A listener changes networks, with a round trip of 50 ms | 720 to 850 ms, and longer if it may use only WebRTC |
| A speaker does the same | about 500 ms, and about 2 s if it may use only WebRTC |
| The server through which a speaker is on air is killed or paused | 310 to 350 ms |
| A speaker's UDP is dropped | 230 to 250 ms |

### A standby's socket

Open `/v1/standby` at the `url` of the `standby` message, or at any other server of the cell. The listener's own server answers `wrong_server`. The first text is the `ticket`.
The rest is as on `/v1/listen`, with a status every 3 s, and audio only when it is needed. The client may also send:

- `!cover`, to get 2 s of audio unless the standby is busy;
- `!show TICKET`, with each newer ticket;
- `!take`, to make the standby its server.

The browser client uses its standby like this, and dials a new one within 1.5 s of a move:

| Trouble with the listener's server | What happens |
|---|---|
| It misses the cell's roll call | The standby plays unasked, from the first frame that may be missing. |
| Its socket closes | The listener moves to the standby, and gets every frame that is still in time. |
| It sends no audio and no beacon for 300 ms | The listener asks the standby to play. If only the standby answers within 700 ms, the listener moves there. |

## The design

### Threads

A voice server has one *hub* and several *shards*, each with a thread of its own. The hub keeps the links to other nodes, the merged frames and the seats. Each shard serves a share of the listeners.
They share no state, and send each other messages. Links between nodes have a socket of their own, so frames never wait behind clients' requests.
If a thread is 2 ms late, as when a hypervisor stops its core, any other of the role takes its turns. Only one that stops in the middle of a turn is left to failover.

A broker that is alone on its node has a hub, which decides who may speak, and up to eight threads that forward frames. Stages are mixed in child processes. Every other role has one thread.

### Several sources

Each broker airs one source of the holder: an encoder, one of a browser's two ways, or a stage's mixer.

- A waiting source takes over when the live one falls silent, or has been worse for 150 ms: it is late, or lacks sound or a voice that the other has.
- A broker that is cut off does not outnumber the one that keeps its lease.
- Brokers that hear different sources air both, and listeners hear the one with the higher numbers, unless it lags far behind. If that one ends, whoever is left with its mark says so, and the other is numbered above it.

The journal has the exact rules, and those that keep a false report from harming a room.

### Failover

Each bridge calls the roll of its cell's voice servers every 18 ms. A server that misses two calls is *absent*, whether it is dead, paused, cut off, slow or without audio.
When the bridges agree on that, its listeners' standbys start to play. Trouble in one bridge, or in the whole cell, starts no failover.

If the absent server answers again, the standbys stop within 200 ms, and its listeners keep their seats. A server whose machine often stalls is waited for up to 100 ms longer.
A server may also answer the roll call while its audio is lost on the way. The listener then asks its standby to play.

Each listener also knows of a third server, which it dials if it has used up or lost its standby. The journal has the exact rules.

### Slow machines

Each voice server measures its *lateness* over the last minute. If that is over 40 ms and well above its cell's median, its *weight* falls, and with it its share of newcomers and of standbys.
Below half its weight, and over 100 ms late, it moves listeners to their standbys, an eighth of its seats a second at most. The weight returns over 30 s.
If the whole cell is slow, nobody moves. If the others are full, or joins are waiting there, its seats are still used.

### Overload

A voice server that is short of CPU or bandwidth gives up latency first, and audio last:

| When | The server |
|---|---|
| A core is over 70% busy | Puts up to three frames in each datagram |
| Audio waits over 40 ms in the server | Puts up to six frames in each datagram |
| Audio still waits at six, and the cell has no healthy seats | *Thins* the audio, down to 2 frames in 8. It also stops repairing losses, and refuses newcomers |
| One listener's device cannot keep up | Sends it six frames a datagram |
| One listener has a queue, or its repairs only fill its link | Sends that listener six frames a datagram, and no repairs or copies. If the queue lasts and costs frames, it sends 1 to 5 frames in every 6. Its standby thins or stops a cover that does not help |
| That is so for nearly all of its listeners | Takes its own link for full: it refuses newcomers, and thins browsers' audio too |

It steps back as the load falls, and refuses newcomers when it could no longer take its share of a lost machine's listeners.
Audio always goes before requests, and joins wait in a queue.

The other roles, like the registry, protect main rooms at the cost of standard ones:

| An overloaded | Does this |
|---|---|
| Bridge | Reads main rooms' frames first, and drops others that have waited 150 ms |
| Broker | Drops datagrams as `broker_behind`: first those of speakers without the floor, and then those of small rooms. It never drops a main room's audio |

The journal has the exact thresholds.

### The catalog

Every role holds the whole catalog, so nothing has to be looked up to admit a listener or to fail over.
Each change raises the catalog's *version* by one. A room's id, a grant and a slot's epoch are the versions that made them, so they only rise.
The registry sends each change to the directories and to a few brokers in each region, which pass it on. A role whose source is 20 ms late asks another.

A role that starts fetches a copy, and its node is not ready until that copy has *caught up* with the registry's.
A role that may be out of date never says that a room does not exist. It answers `UNAVAILABLE` instead, and the client tries again.

A room's name can be used again, so a role that knows of a version which it lacks admits nobody until it has that version. Failover does not wait for this.

### Isolation

Cells never talk to each other, and one that misbehaves can do little harm outside itself:

- Only a cell's bridges may dial brokers, and only its directory and its recorders may dial the registry.
- Each such link may send 5,000 messages a second besides replies, and fetch 12,800 pages of the catalog.
- A cell's keys name the cell. They can sign neither catalog entries nor tokens.

Putting a broker or a member of the registry on a cell's node gives that isolation up. After a theft says what each node's keys open.

## Fencing

### The barrier

A *fence* is a change of the catalog that shuts out a speaker or a broker, such as revoking the floor or ending a room.
A broker that learns of the fence obeys it at once, but a paused or partitioned broker may not learn of it. So the registry waits until no fenced frame can be played. That wait is the *barrier*, and it has three steps in each lane:

1. Voters report that they have the fence. Once every possible majority includes one of those voters, every new lease carries the fence.
2. The broker then confirms that it has the fence, or the registry waits 1.02 s for its last lease to run out.
3. The registry waits until the last frame that the broker admitted is 420 ms old, plus half of the broker's round trip to the farthest server of the room's cells. It has then expired, whatever wall clocks say. A `fast` room skips this step.

The floor then stops being `pending`. Step 1 takes 1 voter of 2, or 2 of 3. From four cells on it takes one more than is strictly needed, in case one is lying: 3 of 4, 4 of 5, or 4 of 6.

Removing a listener needs only steps 1 and 2. The registry does not wait for voice servers, so a removed listener may still get the frames that were on their way.

### Hand-offs

Cutting the holder off and then waiting for the barrier would leave a silence. So a hand-off commits a *notice*, a fence that lets the holder talk on until the new speaker can start.

1. The voters report that they have the notice, and both of the room's brokers answer a probe.
2. Each broker promises a *deadline*, the moment when the frames that it has already admitted expire. It goes on admitting the holder's frames,
   but shortens their life so that listeners drop them from the deadline on.
3. The registry takes the later of the two deadlines, and commits the time that is left until then. The brokers count that down and then admit the new speaker, even if the registry has stopped.
4. When the time is up and both lanes have confirmed it, the call is answered.

If a broker makes no promise for 0.6 s, or none for this room in 5 s, the registry replaces it, and the holder talks on meanwhile.

With a cue, the brokers promise the cue's time as their deadline. In a `fast` room the deadline is immediate.

| Case | The call takes, plus round trips | Listeners hear |
|---|---|---|
| The holder has been quiet for 0.4 s, or the floor is free | under 100 ms | no added silence |
| The holder talks on | under 500 ms | the holder, then 60 to 80 ms of silence, plus the round trips on their path |
| The hand-off is cued, and the holder stops at the cue | under 100 ms | the same |
| The holder stops at the call | under 500 ms | about 440 ms of silence |
| The holder is talking, in a `fast` room | under 100 ms | no silence; one listener may hear the old speaker after another has heard the new |
| A broker is lost before or during the hand-off | up to 3 s | the holder, then up to 120 ms of silence, plus those round trips |
| The registry reaches too few cells, or neither broker | until it reaches them | the holder |

A revocation during a hand-off cuts the holder off at once.

### When the registry is late

If a broker has not heard of step 3 within 300 ms, it keeps the holder on the air by itself. Each lease that lacks that step is a *holdover*, which is permission to carry the holder for 400 ms more.
This is safe because neither broker admits the new speaker until the other lane's holdovers have ended. The other broker says when that is. If it is lost, any member of the registry does, from the reports of that lane's voters.

### Replacing brokers

A room names a *slot* in each lane, and the slot names its broker. To *depose* a broker is to take its slot away. The registry does that when the broker:

- has not answered for 0.6 s, or for 5 s if no other broker is ready to take over;
- has not been reached by any bridge for 2 s;
- is drained, or shares a region with its rooms' other lane;
- holds two slots while another broker has been idle for 30 s.

The leader logs the reason. It counts no silence while it is itself paused, behind or dropping datagrams, unless the bridges miss the broker too.
Deposing a broker must never silence a room. So a broker that may be carrying a room keeps its slot until the room's other broker is known to reach the same cells.
Bridges report that through their cell's directory. If a move waits because a directory is down, repair the directory or drain its cell. A deposed broker that returns becomes a *spare*, a broker with no slot.

### Moving a slot

1. The registry deposes the broker. If that broker is running, it goes on forwarding, but its new frames expire when the barrier ends.
2. The registry names a successor in the same lane. Speakers and bridges connect to it, but it forwards nothing yet.
3. The barrier passes, and the successor starts under a new *epoch*, the number that orders a slot's brokers.

The other lane carries the audio meanwhile. When a broker dies, both lanes are back after about 2.1 s, or later with thousands of rooms.
If the lane has no broker to take over, its rooms run on one lane.

### Lanes and regions

A room's two brokers are in different regions whenever that is possible, so losing a region costs it at most one lane. A room that is created with a `region` starts with one broker there.

Rooms then follow their people, since each speaker tells its brokers which cell is nearest. A room moves if that shortens a path of over 125 ms, or its mean path, by 20 ms. It moves to no slot that has 2,000 rooms. It stays if a speaker's app is older than 0.6.0, or if it is mixed on demand.

With three regions or more, run both lanes and a spare for each in every region. Otherwise two regions may have no pair of brokers, and a drain sends a slot elsewhere.

### Main rooms

The registry moves main rooms to a spare in each lane, and keeps standard rooms off it.
That broker still takes over from one that drains or fails. The main rooms then share it until another broker has been idle for 30 s, so run a second spare to avoid that.

With no spare in the region, a main room stays where it is. Its broker, like every bridge, drops standard rooms' audio first when it is short of CPU.
Neither can protect a room if its network link is full, so size those links for all rooms.

### Voters

Each cell has one voting bridge in each lane, which reports its version of the catalog to the registry through the cell's directory. If it is silent for 10 s and the cell has another bridge in the lane, the vote moves to that one.
A voter keeps nothing on disk, so after a restart it does not vote until it has caught up: with the registry, with what all of its directory's nodes recall of its reports, or with a broker that has a lease.

A change of voters is complete only when enough of the former voters have confirmed it, since they could otherwise still grant a lease.
So the API refuses to remove a voting bridge, or its cell, unless it hears enough of the others. Remove the dead ones first. If too few are left for that, recover the registry without them.

### A cluster of one cell

A lone voter would be a single point of failure. So each lane's bridge has two *seconds*, voice servers on two other machines that vote beside it.
A lease needs the bridge and either second. A barrier needs a report from the bridge or from both seconds. Without two such machines, the bridge votes alone.

### After a restore

A restored registry does not know whom its lost records gave the floor, and a broker that it cannot reach may still be carrying that speaker. So it waits for every broker:

1. A restore or a recovery frees every floor, empties every slot and takes away every vote, in a catalog version higher than any that was lost.
2. Every broker reports that it has that version and has synced the number to its disk, or the operator declares that it has stopped for good. A broker that restarts takes no lease under a catalog older than its disk says.
3. The registry waits 420 ms for the last frames to expire. Then all barriers pass, and it gives out slots and votes.

## Frame age

### Where age starts

| Source | Its capture time comes from |
|---|---|
| Android's microphone, `stagecast_write_at`, an `AudioInput` that has `captureNs`, the SDK's `send` | The device or the app |
| `speak --rtp`, `speak --live`, Java Sound, `stagecast_write` | Its pace, on its own host |
| WHIP, and plain RTP to a voice node | Its pace at that node, and round trips or else RTCP reports |

Pace tells a pause from a backlog. Sound that falls behind and then keeps to real time has paused, and is dated afresh after 40 ms, or later if it jitters.
Sound that gains or loses on real time is a backlog, and keeps its age. A route that becomes slower looks like a pause, so it must be measured.

### Wall clocks shorten the long hops

Servers also compare their wall clocks, so that a hop between them counts only one way. A speaker's clock cannot be trusted, so the speaker asks the nearest voice server for the time and passes that on.

A frame therefore looks as old as its true delay, plus one more trip over the speaker's link and one more over the listener's. The SDK plays it if that is under 380 ms.

If one lane's copies look over 20 ms older only because of how they were dated, voice servers wait up to 120 ms for the other lane's.

### What servers' clocks must do

Keep the wall clocks of all servers within 20 ms of each other, with NTP or your cloud's time service. A frame can then look
at most 20 ms too young, which is why clients stop at 380 ms. The relay checks this five times a second. Where it distrusts the clocks, it counts whole round trips again.

| What is wrong | What the relay does | Alert |
|---|---|---|
| One host's clock is over 20 ms off | It counts whole round trips to and from that host | `ClockDistrusted` |
| One host's clock is set by over 10 ms | The same, for about a second | none |
| Two regions' clocks differ by more than their round trip can explain | It counts whole round trips between them | `ClocksDisagree` |
| They differ by less than that, but over 20 ms | Frames in one direction look older by the difference | `ClocksDisagree` |

Far listeners on slow links may then miss audio, but nothing is played late. The one exception needs two faults at once:

- A clock is over 20 ms off, and no neighbour can tell. That is so if a whole cell or region is wrong together, or if the host has only one node or one cell near it.
- The route from that region to another takes over 40 ms longer one way than the other.

A frame can then look too young by the clock's error or by half of the route's difference, whichever is less. Fencing holds all the same: the barrier waits out whatever wall clocks may take off a frame's age.

## The API

### Rooms that clean up

Two optional fields of `POST /v1/rooms` limit a room. They cannot be changed later.

```sh
./stagecast room create lounge --empty-timeout-s 300 --max-listeners 50
```

**`empty_timeout_s`** ends the room about a second after it has had no listener, no connected speaker or monitor, and no event for that long. Somebody who joins in the last two seconds may be told that it has ended.

No room times out while a cell's directory is down, or while 100,000 speakers are connected. The wait starts again after a cell has been silent for 5 s, and when the registry gets a new leader.

**`max_listeners`** refuses further listeners as `OVERLOADED`, and their clients keep trying until somebody leaves. Speakers do not count. Failover is never refused. A seat is free within 3 s of a goodbye, or 10 s after its listener was last heard.

The registry gives the seats to cells as fixed *quotas*, so joins never wait for it. A cap of under 2,000 has one cell, near the room's `region`. A larger one is split into parts of 1,000 or more, and a listener who finds one full goes on to the next.

A quota moves to other cells if its own is lost, drained or assigned away. So does a room's only quota if its directory is silent for 5 s. Newcomers then wait about 20 s in all.

- Listeners of a cell that still plays move with no gap. Those who have not moved after 10 s, such as stock WHEP players, are disconnected.
- Listeners of a lost cell get in again after about 5 s, once no broker can be feeding it. That needs the registry.
- The seats that move are kept for those listeners for up to 5 s more. Both waits grow by a second for every 20,000 seats.

While its cell has no directory, a listener who has dropped out gets back in only at the server that it had.

Every `room_ended` event has the room's `totals`: its peak of listeners, sampled once a second, their listening time, and an estimate of the bytes sent.
They may be too low if `complete` is false. That happens if a cell was silent for 5 s, or the registry's leader restarted, during the room's life.

### Listeners

Lists, counts and look-ups show every seat, so a participant with devices in two cells appears twice. To read a whole list, pass each page's `next` as `after`, until it is empty.

An answer has every participant whose join was acknowledged before the call, even one who is changing cells. If a cell's listeners may be missing, the answer has `"complete": false` and names that cell in `silent_cells`. It may then show a seat that its listener has left, so ask again before you act on it. That happens in these cases:

- It does not answer within 1 s, or within what is left of the call's 3 s, or it alone cannot keep up with the readers. Its listeners are left out.
- Its directory is cut off from voice servers, or believes a server to be dead that may still be getting audio from a broker.
- Its directory is catching up with the voice servers, as it does for a moment after each change of leader.

| Special case | How it shows |
|---|---|
| A join is acknowledged, but its client has not replied yet | It is counted for up to about 3 s, and is listed unless the participant has another seat. A look-up of such a participant waits to see which seat stays. If it runs out of time, it returns the new one and names that cell as silent |
| A device moves between servers | It stays listed. To allow for that, every departure shows about 0.2 s late |
| A device moves between cells | It is listed once, but may be counted in both |
| An app starts from a saved receipt | It is listed as a new device. With the SDK of 0.3.0, it may be taken for a device that is moving for 10 s |
| A look-up finds a participant who is assigned to a cell but has no seat | `server` is empty. `generation` may be up to 99 too high, because a rejoin's exact generation is not stored |

## Access

### How long access lasts

**A client needs a valid token only to get in.** It then stays until it is removed, its room ends, or it has been away for five minutes.

While a client is connected, its server gives it a fresh *proof of access* every minute or two. Each proof works for five minutes, even if the token has expired or its key has been retired.
So a client never needs a new token after an interruption of up to three minutes. Keep proofs as secret as tokens.

| Proof | Held by | Lets it |
|---|---|---|
| Receipt | A native listener, or the browser client | Join again in any cell |
| Ticket | A native listener | Move to any server of its cell, even while the directory is down |
| Pass | A speaker, or the voice node that takes in its WHIP, RTP or WebSocket audio | Connect to any broker |

A stock WHEP player or WHIP encoder has no proof. Its session outlasts its token, but a new session needs a valid one.

| When | The client's sessions | Its proofs |
|---|---|---|
| The participant is removed | End with `REMOVED` | Are refused |
| The room ends | End with `ROOM_ENDED` | Are refused, also by a new room of the same name |
| Another device of the listener joins the same cell | End with `REPLACED` | The ticket is refused. The receipt can take the seat back until it lapses |
| The client leaves, or is cut off | End | Lapse after five minutes |

A ticket still works after its listener has left. If it is used then, the listener is listed again within 5 s. If it takes a second seat, the first ends 10 s later. A standby that keeps playing beside the seat ends after 16 s. That server then refuses the ticket.

Proofs are dated by the servers' wall clocks, which should agree within a minute. A cell uses the median of its voice servers' clocks, so one wrong host does no harm.

A receipt from another cell counts only together with a token that your backend signed. So somebody who breaks into one cell cannot invent listeners in the others.
To check such tokens, each voice server keeps the last eight keys that it stopped trusting, in `data/NODE/token-keys.json`. A server that never had the token's key accepts only its own cell's receipts.

### Removing a participant

A removal ends the participant's sessions in that room, and bars their tokens whose `iat` is up to 60 s after the removal. That margin allows for your backend's clock being ahead.
You can also remove somebody who is not there, to bar them beforehand.

A token minted more than a minute later admits them again. To let them back sooner, wait a second after the removal, and mint a token whose `iat` is 60 s ahead.

The time of a removal is the median of several nodes' clocks, so one wrong host cannot change it. Even if all are wrong, the removal ends any session that has had two seconds of audio while the registry was up.

## Stages

### The mixers

A stage is mixed if its room is a main one, and otherwise while somebody in it takes no tracks. Each of the room's two brokers then runs a *mixer*, with libopus, in a child process. One is live and the other waits. `floor speakers` lists them as the sources of `@stage`, by their nodes, with the live one first: `core-2:live,core-1:waiting`.

If the live one is lost, is slow, or lacks a voice that the other has, the other takes over. Listeners miss about 0.25 s and hear nothing twice, and the event `backup_took_over` names `@stage`. The broker's successor starts a new mixer. In a planned change of broker, the other mixer goes on where the first left off.
A process that crashes, or stands still for 3 s, is replaced, and harms no broker. Its stages are split between two new ones, so a room whose packets crash the codec is soon alone. Main rooms share no process with others.
To rehearse that on the cluster of `stagecast up`, kill the live mixer's node, whose process id is in `.stagecast/run/NODE.pid`. Running `stagecast up` again brings it back.

### Limits

- A voice takes the place of one of the three loudest if it is 6 dB louder, after its gain, or when one of them stops.
- A source that states no level, such as an older app or a plain RTP encoder, takes none of those places. It is always sent, also in its silences.
- Twelve voices' names may have about 40 bytes each, less if the room lists cells, and about 30 if it has a cap. Longer ones get 409 `limit_reached`.
- Mixing adds 20 to 45 ms. A frame's age counts from the capture of its oldest voice. A voice whose packets come unevenly is held for as long as its slowest ones need.
- A voice that is over 150 ms old when it reaches the nearer broker is reported as `late`. It is told so, and its backup takes over. Without one it is left out, so that it cannot make the others late, unless they are all about as late.
- The mix is mono Opus at 32 kbit/s. A limiter turns it down where it would clip.
- A broker's slot has places for the mixes of 6 main rooms and 6 recorded ones, and a call that needs one more gets 409 `limit_reached`. It also mixes 12 others. Allow its machine a core for every 8 mixes, which `./stagecast bench stages` measures.
- Beyond those 12, or if no mixer runs, apps that take no tracks hear nothing. The room then has dead air, your backend gets the event `mix_limit_reached` or `mix_failed`, and a listener's diagnosis says why.
- A speaker who holds the floor alone gets a new grant when they are put on the stage. On the room page they must then press **Take the floor** again.

## Quality reports

### How far to trust them

- **They are the clients' own word.** A server counts only an answer that it asked for, and only once, so a client that lies counts as one listener. Nothing in the relay acts on a report.
- **They are a sample.** A server draws at most 50 listeners a second, and at most 10 of one room. In a small room each is asked about every 10 s. The sums are weighted to make up for the different rates, and `reports` says how many there were.
- **Nobody is drawn during a rush of joins,** or for 7 s after it. The time that those joins took shows afterwards.
- **A listener without a seat is not asked.** Its gap shows once it is back. A server that dies takes its last minute's reports with it, and `silent_cells` names a cell where one did not answer.
- **Stock WHEP players and clients of 0.3.0 do not answer.** `answered_percent` is the share that did.
- **A browser on WebRTC can only estimate** its gaps and concealment from its counters, which it reads once a second. In a browser, a lost speaker counts as a pause. On the SDK it counts as a gap.

The listener's protocol has the format, for a client of your own.

## Bounds on queues and memory

### Native UDP

| What | Limit | Past it |
|---|---|---|
| A datagram | 1,232 bytes | `oversize_datagram` |
| Questions to a door | 50,000 a second, in bursts of 10,000 | `door_busy` |
| Joins in a thread's admission queue, including those by WHEP and WebSocket | 2 s of work, and at most 16,384 joins. None waits over 3 s | `BUSY`, 307 or 503; `busy` |
| Listeners of a voice server | `seats` for newcomers; a failed server's listeners go above that | `BUSY`, or `OVERLOADED` |
| Standbys on a voice server | twice its seats and reserve | the same |
| Joins that a voice server is committing | 2,048 | further joins wait in the admission queue |
| How long a listener's datagram may wait to be read | 600 ms | `waited_too_long` |
| The load up to which a voice server admits listeners | Audio waits at most 40 ms. After the loss of a machine, it would take at most 80% of a thread at six frames a datagram (73% if frames are too large to bundle) | `BUSY`, with a time to return |
| Seats of a participant in a room | 1 in each cell | the older ends as `REPLACED` |
| A listener's requests and the replies to them | 100 a second | `over_allowance` |
| A listener's silence | 7 s; 2.5 s before its first ping | the seat is freed |
| Assignments in a cell | 1,000,000, or what the directory's memory holds | newcomers are refused |
| Speakers' sessions at a broker | 100,000 | `BUSY` |
| Speakers' hellos that a broker is checking | 256 | `BUSY` |
| Speakers whose replaced devices the registry remembers | 200,000 | the oldest without the floor is forgotten |
| Departed speakers that a broker remembers while the registry is down | 10,000 | the same |
| Changes of one speaker's source while the registry is down | 2,700 | more still work. If every node then restarts, listeners who stayed hear again as soon as one of them is on the SDK, and otherwise at the next grant |
| Sessions of one speaker at a broker | 8 | the one that has been silent longest is forgotten, and the live one goes last |
| Messages and frames from a speaker | 1,000 a second | `speaker_too_fast` |
| Voices of a stage | 12, of which a listener hears the three loudest | 400 |
| Mixed stages in one broker's slot | 6 of main rooms, 6 of recorded ones, and 12 others | 409 `limit_reached`, or for the others the event `mix_limit_reached` |
| A speaker's silence | 5 s | the session is forgotten |

### HTTP, on each port

| What | Limit | Past it |
|---|---|---|
| Request line | 8 KiB | 400, and the connection is closed |
| Headers | 16 KiB | the same |
| Body | 64 KiB | 413 |
| Time that a thread spends parsing before it sends audio again | 5 ms | the rest waits, and clients' hosts take turns |
| A TLS hello's wait for its answer. Hosts take turns, and the newest hello goes first | 20 s | closed, `http_too_many_handshakes`. A client that gives up sooner counts as `http_left_waiting` |
| Connections, WebSockets included | 10,000; on a voice node, for each of its `send_threads` | one without a session gives way, `http_gave_way`; or the newcomer is closed, `http_too_many_connections` |
| Memory of connections without a session: their unfinished requests and unread answers | an eighth of the heap | one gives way, `http_no_memory` |
| Memory of requests that wait for their answers | a sixteenth of the heap | 503; `http_too_much_waiting` |
| Unanswered requests on a connection | 16 | closed; `http_too_many_pipelined` |
| Time for the TLS hello, and again for the rest of the handshake | 10 s | closed |
| Time for a whole request, or between two | 60 s | closed |

### WHIP, WHEP, RTP

| What | Limit | Past it |
|---|---|---|
| An offer | 1,000 lines; 8 media sections | 400 |
| Tracks in a WHIP offer | 1 of each kind | 422 |
| Time to connect | 10 s | the session ends |
| Silence after that | 8 s | the same |
| Addresses of a client | 8 | the oldest is forgotten |
| Sources on a node, including those of `/v1/speak` | 512, or 256 for a new monitor that is not on a stage | 503 |
| Sources whose tokens a node is checking | 64 | 503 |
| Sources of one participant on a node | 8 | the oldest that is not on air ends as `replaced`, except that a repeated RTP registration which is still waiting gets 503 |
| Reordering of WHIP packets | 64 packets | `forged_or_replayed` |
| Silence of a registered SSRC | 1 hour | it is forgotten |

### API and console

| What | Limit | Past it |
|---|---|---|
| Removed participants of open rooms | 200,000 | 409 `limit_reached` |
| Memory for rooms, removed participants and nodes | `catalog_mib`. The 256 MiB that `init` sets hold 1,000,000 rooms with names of up to 40 bytes | 409 `limit_reached` |
| A cluster's size | 10,000 nodes, 256 cells and 16 webhooks | 409 `limit_reached` |
| A room's list of cells | 750 characters | 400 |
| A cell's weight | 1,000,000 | 400 |
| A drain's length | 24 hours | 400 |
| An `Idempotency-Key` | 128 printable ASCII characters | 400 |
| Answers that are remembered for retries | the last 200,000 writes, or 32 MiB of their answers. The 32 MiB run out first only if the names in an answer average over 140 bytes in all | 422, and nothing changes |
| Writes, whose keys are all remembered for 15 minutes | 1,700 a second with the least heap for the catalog's budget, and 10,500 with 270 MiB more. A burst may add one minute's worth, and main rooms and changes to the cluster have 500,000 more keys | 503 `overloaded`, but not for main rooms or changes to the cluster |
| Writes, and reads of listeners or presence | as many as the registry and the cells keep up with | 503 `overloaded` |
| A page of rooms, speakers or events | 1,000 | 400 |
| A page of listeners | 200 | 400 |
| A page of the overview | 50, at an offset of up to 10,000 | 400 |
| Reads of rooms' quality at one member | 20 a second | 503 `overloaded` |
| Open calls at one member | 16,384, and as many again for writes to main rooms | 503 `overloaded` |
| Open questions to cells at one member | 1,024 | 503 `overloaded` |
| Open diagnoses at one member | 64 | 503 `overloaded` |
| Connected speakers that the registry follows | 100,000 | further ones are not listed |
| Main rooms | 2,000 | no more rooms become main by themselves |
| Rooms ended by `empty_timeout_s` | 1,000 a second | the rest wait |
| A command in a Raft log | 1,023 KiB | refused, and counted in `log_refused_total` |
| Commands in flight at a Raft leader | 1,024, or 16 MiB. After 5 s a command's outcome is unknown | the same |

### A room's share

An admin token that names a room cannot use up what all rooms need. One room can take at most half of each resource below. Two greedy rooms leave a third free, three leave a quarter, and so on.
The last sixteenth is kept for tokens that name no room, which have no such limit.

| Resource | Total | Past the share |
|---|---|---|
| Removed participants | 200,000, or what the catalog's budget holds | 409 `limit_reached` |
| Open calls at one member of the registry | 2,048 writes, 1,024 reads and 64 diagnoses | 503 `overloaded` |
| Reads of quality at one member | 20 a second, of which all such tokens share 10 | 503 `overloaded` |

At each member, all open reads of listener lists and presence share 64 MiB. A read that does not fit gets 503 `overloaded`, and can be repeated with the same cursor.
The last quarter is kept for small pages, so that readers who are far behind do not shut out those who keep up.

## The C library

### What has been run

| What | Where |
|---|---|
| Simulated shows and seeded bad input, in which the C code must give the same bytes as the Java code | In CI on x86-64 Linux, built by gcc, and by clang with sanitizers |
| The example against a real cluster: a killed server, a change of address, IPv6, NAT64, and tunnels over TLS | The same |
| The example, built from a release outside the checkout, through a killed server and a change of address | In CI on x86-64 Linux |
| Those simulated shows on arm64 Linux, built by clang | Once, under QEMU |
| Compiling the C sources for arm64 macOS, apart from `platform_apple.c` | Once, with `zig cc`. Nothing was linked |
| Running it on iOS, macOS or Android | Nowhere |
| The Swift package and `platform_apple.c`, about 400 lines | Nowhere. Expect to correct them |

`./stagecast test clib` runs the first two rows, and `./stagecast test players` the third. The library does not build on Windows.
