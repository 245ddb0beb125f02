# Reading the code as a hostile client would

The relay had tests for replays and amplification on the links between nodes, for the API's tokens, and fuzz tests for about half of its
parsers. We read every path that a client can reach, asked of each what it sends to an address that has proved nothing, what it keeps,
and what it believes, and then wrote tests that find their own subjects.

## What was wrong

Each row but the last two has a test that fails when the fix is taken out.

| Found by | Hole | Seen | Now |
|---|---|---|---|
| Long fuzzing | Bouncy Castle throws on the reserved DTLS version 0xFEFE before it authenticates a record, and then closes the session. One overheard ICE check was enough to make any address count as the client's | A 15-byte datagram ended a WHEP session, after 12,000 harmless ones | Record headers are checked first |
| Reading | ICE probes and DTLS flights went to whichever address a signed check came from | 42,669 bytes out for 11,895 in, with the longest user fragment | A credit of bytes for each session |
| Reading | A replayed ICE check counted as a sign of life | Audio went on after the player had gone | Only answers to our own checks count |
| Reading | A broker took a hello with the session number of another speaker, 20 s after that one's handshake | A guest of another room displaced the caster's session | Refused, as voice servers already did |
| Reading, then fuzzing | A speaker's ping moved its session to any address | Requests for missing frames went there, though the frames came from elsewhere | The address must echo a status |
| Reading | A 34-byte `Rest` from a new address drew a 42-byte challenge | | Shorter requests are dropped |
| Netty's source | Every WebSocket ping is answered, whether or not the client reads | 131 MB of pings were all taken, with no token | Dropped while the client is stalled |
| Reading | One speaker's token could hold all 512 sources of a node | | 8 each |
| Reading | WebSocket audio of 64 KiB was queued for the voice thread before any token, and an offer of 64 KiB compiled a pattern for each line | | 8 KiB, the token first; 1,000 lines |
| Reading | Bad tokens used up WHEP's turns to join | | The turn is given back |

My first fix for the speaker was wrong. I allowed one request for missing frames a datagram, reasoning that the answer was then the shorter. The fuzz test
showed that the datagram need not come from the address that gets the answer. A status already carries a nanosecond reading that the speaker
echoes, so it serves as the challenge, and nothing changed on the wire.

For WebRTC the strict rule cannot be had: a check of about 100 bytes must draw both its response and our own check, and a DTLS flight is longer than
the hello. Holding DTLS back until the address has answered would shut out a client that answers no checks, which a lite agent may not expect it to.
So a session starts with 2 KiB, which costs an authenticated HTTPS request, and earns what it is sent. ffmpeg 9 and Chromium connected without a drop. The stricter way was not built.

Once only answers count, a flood of replayed checks from changing addresses could have starved the one probe that the agent kept, and so have ended the session.
It now keeps one for the path and one for the candidate.

## Whose token is it

RFC 7519 has a recipient refuse a token whose `aud` does not name it, and RFC 8725 has it refuse one with no `aud` too when the issuer serves several.
We did neither, so a shop's admin token from a shared identity provider was an admin token here. But 0.1.0 had no name to be called by, and its docs say that
`aud` is ignored: any name we chose would lock out, at an upgrade and in mid-show, every backend whose library adds one. One audience for the whole cluster
has a second fault: the CLI's tokens, from the cluster's own key, would need it too. The danger lies with a key that is shared, so the audience is a member of the key.
It reloads with the key, and older nodes pass over it. The cost is that an operator must write it. Nimbus drops members that it does not know, so the first version
of this would have lost the limit at the next `keys rotate-token`; the set is now copied as written.

## Who gets the last connection

One host could open a port's 10,000 connections with no token and keep them with a request a minute. A cap for each address is the usual answer, and no number works:
behind a load balancer all 10,000 honest clients have one address, so a cap that is on by default either breaks that or stops nobody. Instead the address matters only
once the port is full, and only among connections without a session. The address with the most gives up its oldest. A host that floods then displaces mostly itself, and an
operator has nothing to set. Behind one address a connection is safe for 10 s, or the newcomers of a real stampede would undo each other's handshakes.

A tunnel has no token that the gateway can read, so it counts as a session once the node has sent audio, or over 16 sealed datagrams for each hello.
I first allowed one for each, and then read that a refusal is sealed too and is repeated up to eight times.
A limit on the rate of handshakes for each address was not built: it would slow a stadium's rejoin, which is just when speed counts.

On a running node's plain HTTP port, one address opened 10,100 idle connections and another then made 50 requests, each on a new one. None of the 50 was answered before, and all are now.
The same flood never filled the TLS port on two cores, since a handshake that is not finished is closed after 10 s; giving way under TLS was tried with the limit set to 20.

## Parsers

| Parsers | Test |
|---|---|
| Every static `read` of a `Reader` or an array, found by reflection (48 when written): client messages, STUN, RTP, catalog entries, commands, messages between nodes | `ParserFuzzTest` |
| The relay URL, key sets, offers, Opus's first bytes, RTP padding, CPU lists | `ParserFuzzTest` |
| Messages that a role reads in place, from a real session: a listener's and a speaker's, frames included | `HostileClientTest` |
| The same between nodes, for every role and topic but `WEBRTC`, whose records are in the first row | `HostileNodeTest` |
| The WebRTC port's sorting, and DTLS records | `HostileWebRtcTest` |
| Paths and queries; bodies; the presence cursor | `HttpServerTest`; `EndpointTest`; `ApiTest` |
| The SDK's WebSocket frames; its reading of a token; audio datagrams | `WebSocketTest`; `TokenRoomTest`; `ListenWireTest` |
| Claims; Ogg; cluster files; scenarios; host lists | `JwksTokensTest`; `OpusReaderTest`; `ClusterFileTest`; `ScenarioTest`; `PlanTest` |
| Log segments, snapshots and backups | `StoredFormatTest` |

Not fuzzed: the kernel's netlink answers, a drill's own record files, the key history, the state inside a snapshot whose checksum holds, and the browser client.

`./stagecast test -Dtest='Hostile*,ParserFuzzTest' -Dsurefire.failIfNoSpecifiedTests=false -Dfuzz.times=50` lengthens the new tests. They ran 50 times their usual length once
(the WebRTC port 100 times, after its fix), and the older ones, but for `ListenWireTest`, 30 times. Only the DTLS version fell out. The parsers themselves held because nearly all go through one
`Reader`; the holes were in what the code did with well-formed input.

## Specifications

The full texts were not all at hand. "Read" means the named part itself; "quoted" means that the clause was checked against quotations of it; the others were compared from memory, so they are the weakest rows.

| Source | How | Fixed | Left as it is |
|---|---|---|---|
| WHIP, the working group's last draft of RFC 9725 | read: its MUST and SHOULD paragraphs | `rtcp-mux-only`; `Accept-Post`; 415 for another type of `PATCH`; a restart is a new user fragment, where we went by `If-Match: *`; two audio tracks are refused | No ETag, as there are no restarts. A data channel is declined alone. `PATCH` and `DELETE` have only the limits of HTTP |
| Consent, RFC 7675, sections 4 and 5.1 | read | Only responses count, and are asked for after 4 s | We give up after 8 s, not 30, for P9. Checks are repeated and not jittered, and 64 of a transaction's 96 bits name the session. DTLS may precede consent, within the credit |
| SRTP, RFC 3711, section 3.3.2 | read | WHIP had a replay window of 1, so a packet that was overtaken was lost to the whole room. It is 64 | |
| DTLS, RFC 6347, section 4.1.2.7 | quoted | Invalid records are discarded | No cookie exchange: the credit stands in |
| WebSocket, RFC 6455 | quoted for pings, otherwise memory | The SDK checks the accept key, answers pings and joins fragments | It closes without a close frame |
| Ogg Opus, RFC 7845, section 3 | quoted | Half a packet was passed on, or glued to the next, when a page's continuation flag disagreed with the page before | Gain and pre-skip are not carried |
| JWT, RFC 7519, section 4.1.3 | quoted | A key can be held to an `aud` and an `iss` | A key with neither accepts any `aud`, against the RFC: [see above](#whose-token-is-it) |
| JWK and JWT practice, RFCs 7517 and 8725 | memory | `use`, `key_ops` and `alg` of a key were ignored | No `typ` is required |
| HTTP, RFC 9110 | memory | `HEAD`, and `Date` | A missing `Host` is let through, and a target in absolute form gets 404 |
| STUN and ICE, RFCs 8489 and 8445 | memory | | Bad checks get no error, which would be a reflection. The fingerprint is not checked, the integrity is |
| RTP and Opus, RFCs 3550 and 6716 | memory | | No RTCP is sent. Only a packet's duration is checked, as the relay decodes nothing |
| HPKE, RFC 9180 | memory | | The exchange key lasts as long as its process |
| Standard Webhooks: signatures and delivery | read | | A repeated post may hold more events, and then has a new `webhook-id`. A 410 does not remove the webhook, and the timeout is 10 s against their 15 to 30 |
| Netty's `WebSocketProtocolHandler` | read | The pings above | |
| Ratis's `StateMachine` | read | | Nothing differed |

The relay uses neither Noise nor server-sent events.

## The exact rules in 0.4.0

**Connections.** A connection with a session is never closed to make room. A WebSocket has a session once its token is accepted.
A tunnel has one once it has carried audio to its client, or over 16 encrypted answers for each hello. Plain HTTP never has one.

When a newcomer finds the port full, the port looks for the address with the most connections that have no session. It closes the oldest of those
if that one is over 10 s old, or if the address has at least two more of them than the newcomer's address. Otherwise it closes the newcomer.

**Memory.** The metric `http_held_bytes` adds up the following:

- A connection without a session counts for 4 KiB, or 16 KiB with TLS. Its unfinished request, its unread answers and up to 32 KiB of buffers from earlier requests are added, with 160 bytes for each header, chunk or fragment.
- A WebSocket with a session counts only for the part of an unfinished message that is beyond 64 KiB.

When the sum passes its limit, the port closes the connection that has gone longest without finishing a request, if that is over 10 s.
Otherwise it closes the oldest connection of the address that holds the most memory.

To judge a request, the registry adds up what every room holds, counting no room as more than the asking one. The request succeeds only if more than that sum is free.
