# A step of a browser's clock cost over a second of audio

**Found by.** A model-run test of the browser client in Chromium.

**How it showed.** The wall clock was set forward by 100 ms. A WebSocket speaker was unheard for 1.4 s, and a listener deaf as long.

**Cause.** A step may have been a sleep, so the client rightly forgot the server's clock. But it asked again only after the next status, and was answered a second later.

**Fix.** It asks at once and sends `!now`, which the server answers at once, at most once a second. That left a speaker 160 ms of silence: its one undated frame was numbered and then dropped, and the next ones waited for it. It now sends no such frame, and the room hears a gap of 40 ms.

**Cost.** One more word in the WebSocket protocol, which older clients never send.

**Test.** `sockets.test.ts`: two tests of a clock that is set forward.
