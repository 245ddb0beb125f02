# An app that restores what it saved is a new device

## The problem

Two wrong answers had expected-failure tests in `SecondDeviceTest`.

- Two apps that joined two cells with one saved receipt were listed as one for 10 s, because a list took them for one device that was moving.
- A device that had used up its hundred generations, and then showed a receipt from before that, got a lower generation than its last.

Both have one cause. A receipt meant "I am the client that holds this session, and I am leaving it". That is true of a running listener, which has only its latest receipt and uses it once.
It is not true of a saved copy, which can be restored twice, or long after later joins. A saved ticket would have been worse: two apps would have shared one generation, and taken one seat from each other in turn.

## Options

| Option | Why not |
|---|---|
| List every seat that hears | Every mover would be listed twice, and for up to 7 s when a cell returns from a cut |
| Hide the older seat only until its client is heard again | A client pings every 3 s, so the list is still wrong for that long, and the registry would have to question voice servers |
| Carry the device's rank beside the generation, and take each generation from the clock | It fixes only the second fault, and every rejoin would need a commit |
| Take every join for a new device, unless it says that it is moving | Clients of 0.3.0 cannot say so. Each drain would list them twice, and could end a participant's newer device |
| **A restored receipt or ticket says so, and joins as a new device** | Chosen |

None of the others was built. No server can tell a move from a second app by itself, since both send the same bytes, so the client has to say which it is.

The mark on a receipt is one byte after its signature. It needs no signature, since a client could as well show no receipt at all, and it travels unchanged through every transport.
The rule also fits what a user means: starting the app again takes the seat, as it did in 0.3.0.

## What it costs

- A restored app's join is committed, where a rejoin of the same device is not. So it needs a directory, as any start of an app does.
- If it lands in another cell than its killed predecessor, both are listed until the old seat's lease ends, as after a join with a token alone.
- The SDK of 0.3.0 does not mark what it restores. For its apps, and for a client that lies, lists still stop hiding the older seat after 10 s, and an outdated receipt can still give a lower generation in another cell.

## What a server can do for unmarked receipts

Within a cell it can prevent the second fault. The server that carries a device past its last generation knows that it has, and tells its peers as it does of a replaced session. The device's earlier receipts then join as new devices.
Raising a rejoin above any nearby generation would have needed no message, but could merge two devices that first joined in the same millisecond.

The first fault stays. The only other rule is to list both seats whenever a receipt is unmarked, and that would list every listener of 0.3.0 twice in each drain.
