# A step of a browser's clock cost over a second of audio

**Found by.** A model-run test of the browser client in Chromium.

**How it showed.** The wall clock was set forward by 100 ms. A WebSocket speaker was unheard for 1.4 s, and a listener deaf as long.

**Cause.** A step may have been a sleep, so the client rightly forgot the server's clock. But it asked again only after the next status, and was answered a second later.

**Fix.** It asks at once and sends `!now`, which the server answers at once, at most once a second.

**Cost.** One more word in the WebSocket protocol, which older clients never send.

**Test.** `sockets.test.ts`: a clock that is set forward.
