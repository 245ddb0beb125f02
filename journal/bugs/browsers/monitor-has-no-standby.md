# A silent server cost a browser's monitor over 2 s

**Found by** a model-run review of the promises against the known issues.

**How it showed.** With its server paused, a monitor played nothing for 2,203 ms.

**Cause.** It had one socket, and only the watchdog of 2.5 s.

**Fix.** While its participant is on the stage, a monitor has two sockets on different machines, and plays whichever copy of a frame comes first. So nothing has to be detected. It chooses its servers by the same code as a caster's two ways. The second socket also watches for a change of network.

**Cost.** Each voice in a browser receives its monitor twice, and takes one more source. A voice that reaches only one machine [needed more](dialled-a-server-that-never-answers.md).

**Test.** `voices.test.ts`, "a monitor plays on", and `monitor.test.ts`.
