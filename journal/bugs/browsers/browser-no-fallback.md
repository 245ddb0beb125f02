# A browser that lost UDP after connecting never turned to WebSocket

**Found by.** A model-run test of the browser client in Chromium.

**How it showed.** A listener and a speaker said `udp_blocked` for as long as UDP was blocked.

**Cause.** The client fell back only if WebRTC had never worked.

**Fix.** It always falls back. If WebRTC has worked before, it goes back to that when the socket fails at every URL or the browser cannot decode.

**Cost.** A client whose UDP was out only briefly may stay on WebSocket.

**Test.** `recovery.test.ts`: a network that starts to block UDP. `transports.test.ts` has the way back.
