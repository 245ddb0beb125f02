# A file was called whole without last words that only the other lane had carried

**Found by** reading, when the proof of a whole recording was written.

**How it showed.** The recorders lack lane A, and a turn's last five frames are lost on the way to broker B alone. Listeners hear them, and the file is whole without them.

**Cause.** Only broker A knew of those frames, and it repeated the last of them only in its own lane.

**Fix.** A broker also sends its last frames to the room's other broker, which passes them on to its bridges.

**Cost.** A few more datagrams between the two brokers, and to their bridges, when a speaker stops. It was not measured by itself.

**Test.** `WholeNeedsProofTest.lastWordsThatOnlyTheLaneWhichTheRecordersLackHasCarriedAreCounted`.
