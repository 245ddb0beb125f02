# Repeats of one RTP registration ended another

**Found by** a model-run test, in which a main encoder's host repeated its `PUT` each second while the node stood still for 10 s.

**How it showed.** The backup's registration was gone, and the room was silent when the main stopped.

**Cause.** Each repeat opens a source, which counts among the participant's eight. The oldest that was not on air made way, and that was the waiting backup.

**Fix.** A source that a repeat has replaced makes way first, or a repeat that has yet to reach the brokers. That repeat gets 503.

**Cost.** None known.

**Test.** `RepeatedRegistrationTest`.
