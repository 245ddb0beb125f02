# One voice's retained value replaced another's

**Found by** using the manual on a cluster of real processes.

**How it showed.** Twelve voices each retained the same 16 topics, and all 192 messages were accepted. A newcomer got 16.

**Cause.** A broker lets a restarted app replace its earlier run's value, and knew the runs by their grant alone. Voices that come on stage together share a grant.

**Fix.** It also compares the participant. Newcomers on Java and in Chromium then got all 192.

**Test.** `SpeakerMessagesTest.voicesThatCameOnStageTogether…`.
