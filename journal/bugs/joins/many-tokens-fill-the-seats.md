# One host with many good tokens gets other newcomers refused (open)

**Found by** `FloodOfHellosTest`, in which a host shows 500 good tokens to a server of 100 seats.

**Cause.** It takes the seats. We had blamed the turns in the queue, but with 50,000 seats every honest join takes under 200 ms in the same flood.

**Why it is open.** A host that runs the SDK 500 times, with 500 participants' tokens, sends just what a stadium's NAT does with 500 listeners behind it. When the other newcomer comes, every seat has been given out.
To seat it, a server must have kept a seat from that address, or must take one back. Either would befall the stadium too.

| Option | Why not |
|---|---|
| Doors take turns by host | The flood goes straight to the server, whose queue already takes turns. Seats are what is short |
| One address gets at most a share of the seats | A cell that serves one stadium would refuse listeners while seats stand empty |
| A newcomer takes a seat from the address that holds most | It ends a listener whose join was acknowledged. Somebody with many addresses could then put a stadium out, which is worse than filling free seats |
| Limit an address's joins that are not yet taken up | The test would pass, since its flooder answers no welcome. One ping for each welcome gets round it, and a crowd behind a full uplink is as slow to answer |
| One address takes seats only at a limited rate | A quarter of the seats a second would pass both tests, and only put the same end off by four seconds |
| Keep the last tenth from an address that holds most, while others are arriving | The others get a tenth and then find the server full, and a venue with a few listeners at home loses a tenth |
| Seat others in the reserve | That overbooks the cell, and takes away what a failover needs |

These were argued, and not built. Only the backend can tell the two apart, since it decides who gets a token. It can remove those participants, which frees their seats.

**Cost.** None, since nothing was changed.

**Test.** `FloodOfHellosTest.othersStillJoinAtOnceIfItHasManyGoodTokens` is expected to fail, and `theyDoIfItCannotFillTheSeats` passes. So does `aCrowdBehindOneAddressGetsEverySeat`, which any fix must keep.
