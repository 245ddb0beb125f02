# AF_XDP by default

AF_XDP sends a datagram for about a third of the kernel time that UDP takes. Users still got UDP, because AF_XDP needed an interface's name, stopped the node from starting if anything was missing, and lost all audio silently if its frames did not arrive.

## Who gets it

| Rule | Verdict |
|---|---|
| Whoever can open the socket | No. Root can, and so can every default container. Their firewall rules would stop applying after an upgrade |
| A new setting | No. The capability is already a deliberate grant, and a second switch would leave most on UDP |
| `CAP_NET_RAW` for another user than root, an ambient one for root, or a named interface | Chosen |

## The self-test

| Option | Verdict |
|---|---|
| Count the completion ring | It shows that the driver took a frame, and not that a switch or a cloud's filter let it through |
| Send to the node itself | That never leaves the host |
| A new echo message | One more thing for strangers to call |
| A socket of its own for the answers | A stateful firewall drops them, since it never saw the question |
| A handshake's `PROBE`, sent from the role's port to another node of the cell | Chosen. Every node already answers it, and keeps no state for it |

Each thread tests its own queue ten times a second. Silence alone decides nothing: a node that is cut off would otherwise come back on UDP, at more than twice the cost. The test fails after three rounds in which UDP was answered and AF_XDP was not.
Each of those rounds sends four probes through AF_XDP for one by UDP. With one for one, a network that loses a fifth would fail the test about every half minute, by arithmetic. With four, `SelfTestTest` runs an hour of it.

The test proves one IP family and one next hop. A gateway that drops only AF_XDP's frames, while the witness is on the same link, is not found. Listeners then move to their standbys.

## Zero-copy

It is asked for first, and copy mode is used if the driver refuses or the self-test fails. **It has never run,** because veth refuses it and no network card was at hand. Only the refusal is tested.
A driver in that mode also receives into the socket's memory, so the socket lends it 2,048 frames. As far as we know, several drivers send in that mode only while an XDP program is attached. We load none, since that needs two more capabilities, so those should end in copy mode.

## Tests that cut links

| Test | Where it cuts | What shows the effect |
|---|---|---|
| Drills | In the role's `Env`, above either outlet | The datagram reaches no outlet |
| Conformance | In a router's namespace | A counter, as before |
| `AnyNetworkTest` | On arrival | A counter, which is new |
| `bench fanout --fault cut`, `ShortestPathTest` | On arrival | A counter |
