# A member that did not hear a recorder let it be removed in mid-recording

**Found by** two model-run tests, of the core and of the operator's tools.

**How it showed.** `remove-node` got 200 at a follower that was cut from the recorder, and the file lacked the frames that only it had.

**Cause.** The member took its own link being down for the recorder being down.

**Fix.** Bridges name the recorders that they hear, as they do voice servers. A recorder that owes a copy is removed only when the brokers say that no bridge hears it.

**Cost.** A dead recorder cannot be removed while a broker that holds a slot is silent.

**Test.** `RecordingFaultsTest.aMemberThatIsCutFromARecorderDoesNotRemoveIt`.
