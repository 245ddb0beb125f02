# The room page stayed on air when the floor left and came back unseen

**Found by** a model-run test in Chromium, which gave the floor to somebody else and back during an outage of 6 s.

**How it showed.** The page went on under the later grant, with no new press and no message.

**Cause.** It took any later grant of its participant for its own.

**Fix.** A grant to the holder changes nothing, so a later one ends the turn, once the page's own request has been answered.

**Still open.** A page that is out of touch cannot know, and its WebRTC connection sends on. In the same test the room heard 2 s of it before the page was back in touch and closed the microphone. It says "You may be on air" meanwhile, for 15 s at most.
Stopping the audio with the status would silence every caster whose TCP alone fails.

**Cost.** None.

**Test.** `web/test/turn.test.ts`, whose last test is expected to fail.
