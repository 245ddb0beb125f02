# One room's short frames thinned every room

**Found by** a reading of the code, and then shown in the simulation.

**How it showed.** A speaker who sent legal frames of 2.5, 5 or 10 ms drove a server at four fifths of its core to its largest bundles and beyond. What a server sheds, it sheds in every room.

**Cause.** Bundles were counted in frames, so such a room cost up to eight times the datagrams.

**Fix.** Frames that make up 20 ms count as one, in bundles, in WHEP packets, in shedding and in the loss that a listener reports.

On real processes, 2.5 ms frames then went eight or nine to a datagram, and listeners played on through the loss of a server.

**Cost.** Short frames wait up to 17.5 ms more for their datagram, even at an idle server.

**Not done.** A room whose bitrate is so high that its frames cannot share datagrams still costs every room of an overloaded server.

**Test.** `NearCapacityTest.shortFramesCostNoMoreDatagramsThanUsualOnesSoNothingIsShed`.
