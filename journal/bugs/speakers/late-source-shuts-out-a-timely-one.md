# A source that came late shut out one that was in time

**Found by** `drill fuzz --sources`, in 4 of 400 new seeds.

**How it showed.** One host's links grew slow in both directions, by 0.2 s in each second. A voice was missing for 519 to 639 ms.

**Causes.** There were two.

- The slow host's broker found the live source late, and aired its own neighbour under a higher base. Those frames reached the other hosts 300 ms late, and were dropped as sound that had been played.
  They moved the mark all the same, so the timely source was dropped too, until they expired on the way and a complaint had it numbered anew. A mixer did the same to a voice's two sources.
- A mixer that had left a late voice out lost the air to one that still had it, although that one's mix arrived over 400 ms old.

**Fix.** A voice server and a mixer ignore a higher base while its frames lag over 120 ms behind those being played (`LateRivals`). A broker prefers any timely sound to more voices that have expired.

The first rule alone mended three of the four seeds. Airing a voice's backup against the other broker's word from 150 ms of delay, and not 250, shortened two gaps further and lengthened one, so it was left out.

**Cost.** While the brokers air different sources, and one lane lags by over 120 ms, a server plays the quicker lane's source even if that has the lower numbers.

**Tests.** `RandomSchedulesTest.aSourceThatComesLateDoesNotShutOutOneThatIsInTime` and `StageFaultsTest.oneOnAFarSlowerLaneIsHeardOnlyOnceTheOtherHasStopped`.
