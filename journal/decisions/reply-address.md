# Answering from the address that was called

With `bind = "0.0.0.0"` and a second address advertised, replies left from the host's first address. A connected socket
(ffmpeg's) and a NAT drop those, so such clients never connected. The tests missed it because the SDK's socket accepts
any source.

| Option | Cost | Why not |
|---|---|---|
| Bind the advertised address, if the host has it | none | Loses the host's other addresses, such as the private one that takes RTP, and does nothing behind 1:1 NAT |
| A socket for each local address | not measured | Needs `SO_REUSEADDR`, which hides a node started twice, and a batch for each socket |
| A table from peer to local address | a look-up for each datagram; not measured | Needs a bound, and a flood evicts real listeners |
| The peer's `Address` carries the local one (`IP_PKTINFO`) | see below | chosen |

Every session already keeps the address that its datagrams came from, so the native protocol, WebRTC, the sender threads
and AF_XDP get it with no state of their own.

One thread sent 130-byte datagrams to 5,000 addresses through a veth, 64 to a call, in 400 rounds of each kind by turns,
on a shared machine. Medians of three runs, in ns a datagram:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The kernel chooses | 4,752 | 3,972 | 3,983 |
| The source is named | 4,910 | 4,098 | 4,110 |

That is 3%. So the source is not named on a socket that is bound to one address, which is the default, nor for the only
IPv4 address of a host, which is the usual reason to bind `0.0.0.0`. AF_XDP writes the header itself and pays nothing more.
