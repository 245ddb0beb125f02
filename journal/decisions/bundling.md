# Bundling

The kernel charges by the datagram, so three frames in one are nearly three times the listeners. This is what listeners
pay for it. Simulation, 20 ms links, 80-byte frames; `Comparisons` at e873d35.

| Frames a datagram | Datagrams a second | kB/s | Worst age | Worst gap when the server dies |
|---|---|---|---|---|
| 1 | 50.7 | 7.1 | 10 ms | 80 ms |
| 2 | 25.7 | 6.2 | 30 ms | 100 ms |
| 3 | 17.3 | 5.9 | 50 ms | 120 ms |

So an idle server does not bundle. It steps up every 200 ms while its load is over 70%, and down only after 3 s in which
the lower step would have stayed under 55%: a pause for breath idles any server.

Listeners sit in waves of 128, and a third of them are served on each frame: at first by a fixed phase, now
[by their wait](a-lost-neighbours-burst.md). A server that is on time reads its socket after each wave. Each datagram states when the next is due, so a change of step
alarms nobody.

Three was first a hard limit. A server that fell behind then sent its oldest three frames, which had expired on arrival.
Now it packs whatever has piled up: see [overload-at-the-last-hop.md](overload-at-the-last-hop.md). A full network takes it
up to six: see [a-full-network.md](a-full-network.md).
