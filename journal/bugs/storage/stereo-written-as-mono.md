# `listen --out` mixed stereo down if a mono speaker came first

**Found by** a model-run test of the clients on real processes.

**How it showed.** The header said one channel, and ffmpeg gave equal left and right for a speaker who was only on the left.

**Cause.** The header took its channels from the first packet, unless the caller asked for two. Only the recorders did.

**Fix.** Every file has two channels.

**Cost.** A mono show decodes to two equal channels. The file is no larger.

**Test.** `SoundtrackTest.hasTwoChannelsThoughItsFirstSpeakerHasOne`.
