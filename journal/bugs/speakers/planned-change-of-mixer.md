# A stage lost 0.1 s whenever its room changed brokers

**Found by** a model-run reading of the manual against its promises.

**How it showed.** Draining the live mixer's broker left 99 ms without sound, where a plain room loses nothing.

**Cause.** The waiting mixer could not know what the other had mixed. So it threw away what it had, waited for its next ping, and began with two blocks of silence.

**Fix.** A live mixer that is stopped says how far it has mixed each voice. The brokers pass that on and choose again at once. The waiting mixer keeps the frames that have not expired, and goes on from there.

**What failed.** That passed in the simulation, but on real processes a second change came 600 ms later. A new broker's mean of a voice's age began at zero, so its mixer seemed the nearer, and the live one gave way. The mean is now a true one, and counts from 25 frames on. The same needless change followed every replacement of a broker.

**Cost.** One new message between mixers and brokers. What the first mixer had decoded and not yet sent, usually less than a frame, is still lost. On real processes the frames around the change came 31 ms apart.

**Test.** `StageChangesTest.drainingTheLiveMixersBroker…`.
