# A browser whose only URL had left never got a new seat

**Found by.** `fleet.test.ts`, which failed now and then: "waited 20000 ms in vain for a seat elsewhere".

**How it showed.** A WebRTC listener knew only the URL of a joined server, and that server got SIGTERM. It had stopped after 2.2 s. The listener dialled its URL for good.

**Cause.** A listener that is asked to move first waits a random time of up to 3 s, so that a server's listeners do not all move at once.
It learnt of another server only from the leaving one's refusal. If the wait outlasted that server, nobody was left to tell it. A killed server left it in the same state.

**Options.**

| Option | Verdict |
|---|---|
| Move at once | The burst of handshakes is what the wait avoids, and it does nothing for a killed server |
| The server lingers for 3 s more | Slows every stop, and fails for a slower browser or a killed server |
| Give the test a second URL | Hides the fault from an application that has one |
| Name other machines in the status, as for speakers | Chosen |

**Fix.** A listener's status has `otherMachines` when they change, with `move`, and with each renewal, since a status can be dropped. The others leave them out, because up to four URLs a second would cost every listener bytes.
After each round in which none of the application's URLs has answered, the listener tries one of those. A refusal counts as an answer. Addresses behind a proxy's path prefix are not tried.

**Tests.** `listener.test.ts`, in simulated time. `fleet.test.ts` now has a third listener whose offers never reach the leaving server, so it meets the fault in every run.
