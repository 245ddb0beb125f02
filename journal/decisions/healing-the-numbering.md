# Marks that are stuck are reported, and brokers judge sources by arrival

## The problem

Two brokers choose between a speaker's sources with no agreement, so that a takeover needs no registry. Tests on three hosts showed that one host's fault could then silence a room for good:
[a mark outlived the source that set it](../bugs/speakers/marks-left-by-a-lost-source.md), or [a useless source kept the air](../bugs/speakers/source-kept-the-air-on-its-word.md).
The aim: if any source reaches a working broker in time, every listener hears it within 500 ms. Listeners of 0.4.0 cannot be changed, and browsers tell nobody their mark.

## Options

The last two are used together.

| Option | Why not |
|---|---|
| A mark goes back after a silence | Sequences must only rise, and old clients would not do it |
| Sequences follow the clock while a broker is in doubt | Every loss of a broker would start a new take five times a second, for as long as the registry is down |
| The survivor leaps over all that the other may have given out | Each side takes itself for the survivor. Once leases have settled that, listeners on the cut-off host have heard main, backup and main again. It is used only where voters are too far to wait for |
| The brokers ask each other | They cannot, just when it matters |
| Cells carry sealed checkpoints across the lanes | It proves a mark, but not one that only a listener still has |
| **A silent source is replaced only under a renewed lease** | Alone, it misses two brokers that both keep their leases |
| **Whoever has a stuck mark says so** | Alone, it misses a browser that heard only the cut-off broker |

## Whom a broker believes

A complaint proves nothing, and one that is believed starts a new take for the whole room, which costs a stage about 60 ms of sound. So:

- A mark counts up to the checkpoint, and 256 steps beyond it only if the live source has been out of touch with the other broker since the last one counted. In a healthy room no complaint does anything.
- A broker that inherits a grant allows a million steps once, for what was given out while the registry was down.
- Six count at once, and then one in 10 s. Clients and servers have a share each, so a listener cannot block a server's word.
- An application is raised over unknown numbers only while both brokers air it. Otherwise a replaced device could come back.

## When a silent source is replaced

A broker replaces a silent source only once its lease has been renewed, so one that is cut off changes nothing. If its voters are over 60 ms away it does not wait, and the broker that keeps its lease numbers its source higher instead. While the other broker still hears that source, it also takes a server that has only this lane.

## What is left

- An application is raised over its lost backup only on [the other lane's sealed checkpoint](../bugs/speakers/application-under-a-lost-backup.md). If no server of the room has that, it is not healed while the registry is down: fencing wins.
- A browser client of 0.4.0 that alone has a stuck mark is healed only when the other lane's broker is replaced. [Newer ones tell of it](../bugs/browsers/browser-keeps-a-stuck-mark.md).

## Random schedules

`drill fuzz --sources` plays these cases on three hosts. With only the two rules above, 6 of its first 100 seeds failed, in three further ways:
[a lost voice](../bugs/speakers/one-cut-link-loses-a-voice.md), [a starved lane](../bugs/speakers/one-lane-without-the-source.md) and [a repeat](../bugs/speakers/backup-repeats-the-main.md).
Five of those six seeds fail on 0.4.0 too, one of them by a deaf mixer. With those mended, seeds 1001 to 1200 passed, and the longest gap in 800 faults was 405 ms.
It has one region and no recorder, and its encoders are SDK machines on the hosts.

## The model

`tools/model/sources.pml` has two hosts, each with a source, a broker and a server, and one listener who moves. It checks that the listener hears within three rounds of the last of three faults, and that bases stay bounded beside a liar.
Each of its six planted faults takes one rule away, and is found.
