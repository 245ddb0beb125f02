# A slow host's broker took a voice off the air for everybody

**Found by** `drill fuzz --sources`, in seeds 900562, 900652 and 901272.

**How it showed.** All that one broker's host received came 450 to 600 ms late. Listeners missed one voice of a stage for as long as that lasted, 2.4 and 4.6 s, though the other mixer had both.

**Cause.** [An earlier fix](late-source-shuts-out-a-timely-one.md) has a broker prefer any timely sound to more voices that have expired, even against the other broker's word.
To the slow host, the good mix had expired, and its own mixer's was timely and lacked a voice. That mix got the higher base and left the host in time, so every server played it.

**Fix.** A broker whose voters' last lease took over 250 ms to come is itself the slow one. It counts no mix with fewer voices as the better one. Its lane then carries nothing, and its host's listeners move to their standbys.

At first that held only against the other broker's word. The seeds passed, but real processes still lost a voice for 1.5 and 3.1 s, probably because that word comes by the slow link too. With the wider rule they lost 260 and 83 ms.

A model-run test on real processes then had the delay set in at once, and lost a voice in 12 trials of 19. The first late mix came before the first late lease. So a request that has gone unanswered for 250 ms counts too. No trial of 19 then lost a voice.

Forbidding that to every broker was not tried. If the live mixer's host sends slowly and has a voice's only source, the other mixer would then never be heard.

**Cost.** A listener who can reach only the slow host hears nothing, where it had heard some of the voices. A lone voter on the broker's own host shows no slowness, so such a cluster has the bug still: `StageLinksTest.evenIfThatIsTheLanesOnlyVoter` loses a voice for 2.8 s of 3, and is expected to fail. With seconds, in `norOneThatHasItsLanesBridge`, it passes.
A broker whose voters cannot give it a lease, as when one of two is dead, counts as slow too.
A mixer that the slow broker does not hear at all for 150 ms still loses the air there: `StageLinksTest.norDoesOneThatThenLosesTheLiveMixer` is expected to fail.

**Tests.** `RandomSchedulesTest.aSlowHostsBrokerTakesNoVoiceOffTheAir` and `StageLinksTest.aHostThatTurnsSlowAtOnceTakesNoVoiceOffTheAir`.
