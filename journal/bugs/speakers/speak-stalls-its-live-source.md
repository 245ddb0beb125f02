# `speak --live` stalled its own source while it waited for the floor

**Found by** a model-run test of the clients on real processes.

**How it showed.** After a guest had had the floor for 25 s, listeners got 119 of the caster's next 2,000 frames.

**Cause.** `speak` read nothing while it waited, so the pipe filled in about 12 s and ffmpeg stood still. ffmpeg then caught up at 1.05 times real time, and all that it gave was too old.

**Fix.** While it waits, `speak --live` takes in what the source has ready. That backlog is then skipped at once, as after a short wait.

**Cost.** Up to 64 MiB of memory. A wait of over 32 MiB of audio, an hour at 64 kbit/s, still stalls the source.

**Test.** `ReadAheadTest`.
