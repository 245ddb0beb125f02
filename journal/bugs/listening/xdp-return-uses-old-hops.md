# A thread that returned to AF_XDP threw, and sent audio to the wrong neighbour

**Found by** a model-run test of crowds, which changed a router's Ethernet address.

**How it showed.** 55 errors, and 2,007 datagrams framed for another neighbour.

**Cause.** A listener's route note names its next hop by a number, for up to 4.3 s. Each new outlet numbered the hops afresh.

**Fix.** A thread keeps one numbering for its life. A hop of an interface that is gone counts as unresolved, so the kernel sends those datagrams. Distrusting notes for an outlet's first seconds was rejected: an unused note looks fresh again after 18 minutes.

**Cost.** None while sending. A thread's 255 numbers are not freed when an interface is replaced, and hops beyond them need a look-up for each datagram.

**Test.** `ShortestPathTest.aThreadThatReturnsToXdp…`.
