# A late mix shut out a timely one in a voice's monitor

**Found by** a model's reading of [the fix for servers and mixers](late-source-shuts-out-a-timely-one.md), and confirmed in the simulation.

**How it showed.** Two mixers that had lost each other were both live, and the one with the higher numbers reached a voice 250 ms late. The voice missed the others for 290 ms, and then heard them that much later.

**Cause.** A monitor hears both brokers, and a browser's hears two servers, but each let any higher number move its mark.

**Fix.** `LateRivals` has moved to `protocol`, and the SDK's `OtherVoices` uses it, and with that the voice servers' monitors, Android and C. The browser's `Gate` has the same rule, by local time, since its two servers' clocks differ.

**Cost.** If the timely mixer then ends, the monitor waits until the late one's frames are within 120 ms of the last that it played. Those hold only sound that it has heard.

**Test.** `StageFaultsTest.soItIsForAVoiceThatHearsTheOthers` and `gate.test.ts`.
