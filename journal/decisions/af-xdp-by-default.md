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

## Details as of 0.6.0

The manual gives what an operator needs. This is the fuller account.

### AF_XDP

With AF_XDP, a voice server hands whole Ethernet frames to the network driver, which costs less than ordinary UDP. It still receives on ordinary sockets, and loads no XDP program.

These datagrams pass no firewall rule, NAT, connection tracking or queueing discipline of the host, and `tcpdump` there does not show them. So you must turn it on deliberately, even as root:

| The node runs | Give it |
|---|---|
| Under systemd | `AmbientCapabilities=CAP_NET_RAW`, with `systemctl edit` |
| As another user than root | `CAP_NET_RAW`, in any way |
| As root, as in most containers | `xdp_interface` in `cluster.toml` |

Each sending thread and the hub need a queue of the interface, and 2 MiB of lockable memory. Traffic for other interfaces goes by UDP. The server follows a change of routes within 25 s, and of neighbours within 1 s.

Some other node of the cell must be reachable through that interface, because each thread first tries AF_XDP on it. If AF_XDP stops working, the thread is back on UDP within 400 ms, and keeps retrying.
The log gives the reason for a fallback in a line that starts with `sending by UDP, because`. AF_XDP works in copy mode, and has been run only on veth pairs.
