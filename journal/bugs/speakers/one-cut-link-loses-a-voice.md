# One cut link took a voice out of the mix

**Found by** `drill fuzz --sources`, in its first 100 seeds.

**How it showed.** A voice was taken in on one broker's host, and that host lost its link to the live mixer's. The voice was missing for as long as the cut lasted, up to 5.9 s, though the other mixer had it.

**Cause.** A mixer with any sound at all kept the air.

**Fix.** A mixer's pings say how many voices it has, and the one with more takes over. A broker that has lost a voice's source airs its backup, whatever the other broker hears. A mixer also turns to a voice's lower numbers 130 ms after the higher ones stop, and not 420.

At first a waiting mixer counted a voice from its first frame. A model-run test of the fix showed that, with regions 180 ms apart, voices that pause then changed the mixer every 10 s. It now counts one after 150 ms, and distance no longer makes a source late.

**Cost.** One change of mixer.

**Test.** `RandomSchedulesTest.aHolderWithTwoSourcesIsHeardOnceThroughAnyFaultOfOneHost`, with seeds 12, 42, 47 and 67, and `StageChangesTest.voicesInTwoRegionsThatKeepPausingDoNotChangeTheMixer`.
