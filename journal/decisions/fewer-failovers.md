# Can a listener do with fewer failover mechanisms?

A listener has six: the cell's roll call, the request for cover, the standby's trial, the spare, the search by ticket, and the change of cell. The proposal was two connections and one ranked list.
Once probes were raced, two special cases looked as if the search could replace them. Each was taken out by itself, in the simulation.

| Taken out | Case | With it | Without |
|---|---|---|---|
| The spare | The worst gap in `failover/second-server.toml` | 204 ms | 1,313 ms |
| | The standby dies just after the server, on a 200 ms link | under 500 ms | 1,200 to 1,760 ms |
| Dialling the last server again after a lapsed lease ([the patch](fewer-failovers.patch)) | All of 60 hear again after 20 s offline, on a 20 ms link | 310 ms | 700 ms |
| | The same, on a 200 ms link | 780 ms | 1,370 ms |

Both stay. The spare comes with a voucher, so it plays after one round trip, where the search needs three. The second costs 30 lines, and no test noticed its loss, but people who come out of a tunnel would.

What did merge is the dialling: a first join, a resumption, a change of room, the search by ticket and a change of cell all hand one ranked list to `Race`.
