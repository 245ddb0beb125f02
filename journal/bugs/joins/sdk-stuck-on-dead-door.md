# With its URL's doors down, a short dropout stranded an SDK client

**Found by** a model-run test of the SDK on real processes.

**How it showed.** The one door in the URL had died. After 2 s without a network, a speaker stayed unheard and a listener silent, though their servers were well.

**Cause.** After 1.5 s with no answer every datagram went to a tunnel and none by UDP. Tunnels, and the trial of UDP, used only the URL's doors.

**Fix.** A datagram goes by UDP too until its tunnel is open. While none of the URL's doors answers, tunnels and trials also use the doors that the client has learned of, under the URL
that a gateway gave for them, or else under their address.

**Cost.** A few datagrams are sent twice while a tunnel opens.

**Tests.** `FallbackTest`: `datagramsGoByUdpTooWhileNoTunnelOpens` and `tunnelsGoThroughALearnedDoorOnceThoseOfTheUrlAreDown`.
