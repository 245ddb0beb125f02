# A route that grew longer inside a cell was taken for overload

**Found by** a model-run test of [the fix for far servers](server-far-from-its-bridges.md), which added 160 ms each way between a running cell's bridges and its voice servers.

**How it showed.** The idle servers put six frames in each datagram and repaired no losses, until they were restarted. Audio was up to 100 ms later than the route made it.

**Cause.** A server takes the age of a roll call, less its shortest round trip to that bridge, for the time that the call has waited to be read. The shortest round trip never rises.

**Fix.** The kernel stamps each call as it reaches the socket. What a call has aged outside the socket counts as distance, once no call has been quicker for 2 s. A backlog in the socket counts however long it stands.

| Option | What came of it |
|---|---|
| The shortest of the recent round trips | Not built. Pings wait in the same socket, so it would hide a true backlog |
| Count only the time in the socket | Built, and smaller. Of 155 tests, only the two of `LateServerTest` failed: a second of delay before the socket no longer made joins wait. A virtual machine whose time is stolen has such delays, so it was not kept |

**Cost.** For the first 2 to 4 s, a longer route still passes for a backlog, and does so again after 100 ms without a call. A queue that stands in front of the server's host for longer no longer makes it bundle.
The socket for other nodes now has time stamps, as the listeners' sockets had.

**Tests.** `ClockFaultsTest.aRouteInsideACellThatGrowsLongerCostsOnlyItsDelay` and `ReadDelayTest`. The tests' slow core now says how long a datagram has waited in its socket, as a real host does.

On real processes, 10 s after the route had gained 160 ms each way, the median age fell from 221 to 185 ms, and p99 from 264 to 217. The servers put one or two frames in a datagram, where they had put six.
