# A browser caster has two ways in

**Problem.** A browser caster had one connection. A paused node silenced its room for 2 to 2.5 s, and lost UDP for 8 to 11 s. Three tests were marked as known issues for it.

| Option | Outcome |
|---|---|
| Turn from WebRTC to WebSocket sooner | Tried earlier: a wrong guess left casters on a transport that did not work. Noticing and dialling cannot fit 500 ms on a real link anyway |
| Keep a warm, idle second socket | Not built. The client would have to notice the loss, and cannot see that its UDP is dropped |
| Always send twice, and let the brokers choose | Chosen. It costs twice the uplink, and needs no judgement in the client |

Each way has one transport and never gives it up. Where one transport does not work at all, that would leave a single way, so a stand-in runs on the other transport meanwhile.
A listener cannot do the same, since a participant has one seat. It keeps a small chooser, `Transports`.

The longest wait for a frame at a listener in the other cell (`web/test/caster.test.ts`; Chromium, loopback, five cores of a busy machine, one URL given):

| Fault | Gaps |
|---|---|
| Node killed, with UDP | 349, 322, 332 ms |
| Node paused, with UDP | 320, 333 ms |
| Node killed, UDP blocked | 309, 340, 308 ms |
| Node paused, UDP blocked | 321, 320, 321 ms |
| UDP dropped | 247, 228, 232 ms |

Nearly all of that is the brokers' own wait, of 300 ms for a silent node and 200 ms for an idle source.

**What failed.** In the first version only a WebSocket speaker's status named its machine. The client took "unknown" for a second machine, and left both ways on one node.
The test that kills the node passed all the same, at 349 ms, because on loopback a closed socket is redialled before the brokers' wait is over. Only the test that pauses the node showed it.

**The open microphone.** The page used to close its microphone when it saw a later grant, which a page that is out of touch cannot see. It now tells each node the one grant that the source is for.
