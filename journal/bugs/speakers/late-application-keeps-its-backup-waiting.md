# A late application kept its backup encoder waiting

**Found by** a model-run reading of how brokers choose between sources.

**How it showed.** An SDK speaker's frames were 450 ms old for 4 s, beside a timely ffmpeg on WHIP. Listeners heard nothing for 4,140 ms.

**Cause.** Only encoders and mixers were weighed by what arrives. A broker could end an application, but not make it wait, since a status with no base tells it that it has lost the floor.

**Fix.** A timely backup overtakes a late application as it does a late encoder. The application is still told its old base, so it sends on, and those frames show when it is in time again. That needs nothing new of the client. Silence does not count against it, because it may have muted.

**What failed.** A model-run test of the fix found that one late frame just before a mute put the backup on air for 2 s. Late frames must now keep coming for the whole proof.

**Cost.** The application takes the air back only 2 s after it was last late, unless the backup fails first. On real processes the gap was 212 ms, and 68 ms on the way back.

**Test.** `StageLinksTest.anApplicationWhoseAudioHasExpired…`.
