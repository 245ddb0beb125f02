# One host with many good tokens gets other newcomers refused (open)

**Found by** `FloodOfHellosTest`, in which a host shows 500 good tokens to a server of 100 seats.

**Cause.** It takes the seats. We had blamed the turns in the queue, but with 50,000 seats every honest join takes under 200 ms in the same flood.

**Why it is open.** A server cannot tell that host from a carrier's NAT with 500 listeners behind it. Limiting a host's joins that are not yet taken up would refuse such a crowd the last seats, and a flooder need only take its joins up. It was not built.

**Test.** `FloodOfHellosTest.othersStillJoinAtOnceIfItHasManyGoodTokens` is expected to fail, and `theyDoIfItCannotFillTheSeats` passes.
