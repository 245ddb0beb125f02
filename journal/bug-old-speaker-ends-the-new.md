# A replaced speaker came back, took the air and ended its successor

**Found by** a model-run test in which a caster's first device lost its network, and came back after a broker had been replaced. A reading of the cause found the same after a broker's restart.

**How it showed.** Listeners heard the abandoned device, and the live one ended with `REPLACED`, in about half of the rooms.

**Cause.** Of two applications, the one with the higher base is the later. A broker that did not hear the new one raised the old one's base above it, and the other broker believed that base.

**Fix.** Only a broker that holds the room's slot and a lease raises a source that has a base. That needs no new SDK.
Such a broker may still not hear the successor, as after its restart. So an application now sets `defers` too, while the other broker refuses it or has yet to answer, and is not raised meanwhile. An older SDK does not, and keeps that case.

A second model-run test then found two more ways in. If the successor was away for over 5 s, nothing kept the old one out; and an old one that only one broker refused never ended, and won when that broker restarted.
So a broker now remembers which applications it has seen replaced, and the SDK ends when either broker has said `REPLACED` for 1.5 s.

**Still open.** The old one wins if no broker that it reaches has seen the successor or hears it, as when both have restarted while the successor is away.

**Rejected, and not built.** Refusing for good whoever is below another application's bookmark: a new source that a slow clock numbered low looks the same.

**Cost.** A replaced application no longer comes back on air when its successor has gone. An application that has lost both brokers, and must be raised above an encoder that covered for it, waits for the second broker's answer or 300 ms.

**Test.** `ReplacedSourceTest`, whose test of both restarts is expected to fail.
