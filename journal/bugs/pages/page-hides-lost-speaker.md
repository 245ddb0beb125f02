# The room page showed a speaker whose tab had crashed, and Listen waited for a prompt

**Found by.** A model-run test of the room page in Chromium.

**How it showed.** Listeners saw the speaker and "Connected", in silence. While the microphone prompt was open, Listen did nothing.

**Cause.** The page ignored `speakerState`. Both buttons shared one busy flag.

**Fix.** It adds "(not connected)" to the name. Each button waits only for itself.

**Cost.** None.

**Test.** `microphone.test.ts`: the last two tests.
