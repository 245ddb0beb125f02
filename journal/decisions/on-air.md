# Knowing that the show is on air

When a caster's encoder died, no alert fired, no webhook came, and the canaries read `quiet`. Voice servers knew, and told only listeners.

## Who says that a speaker is gone

| Option | For | Against |
|---|---|---|
| Voice servers, through their directory | They know already | Only for rooms with listeners, only of the floor's holder, and six cells would have to agree |
| The registry asks brokers when it is asked | Nothing stored | No events, so no webhook |
| Brokers send changes | Least traffic | Needs acknowledgements, and a full copy for each new leader or restarted broker |
| **Brokers name everybody twice a second** | Nothing to repair. Each member hears it, so a new leader is ready | About 20 bytes for each holder and call |

Only the last was built; the others were judged by reasoning. Speakers without the floor are included, since an operator's first question at dead air is who else is there.
They take turns, 1,000 to a call, which bounds the traffic at a broker's limit of 100,000 speakers.

A speaker is lost only when a broker of the room goes on calling without them. With a plain timeout, a registry that is cut from the brokers would report every speaker lost.

The alert does not use any of this. Voice servers count their own listeners with dead air, so it fires while the registry is down, and never for an empty room.

## Events without catalog entries

An event's id was the catalog version that it described. Keeping that for speakers would send an entry to every node whenever a phone lost its signal.
An id is now the version or the last id plus one, whichever is higher. A log without speakers' events replays to the same ids, and a snapshot without connected speakers has the same bytes.

## Servers behind a dead directory

The registry heard of a cell's voice servers only from its directory, so a healthy one read as unknown. Bridges have links to all of them and to the brokers, so their names travel with the same calls.
Listeners are not counted that way: two counts would disagree. `cluster drain --wait` had taken "no node is unknown" to mean that the count was known, and now looks at the cell.

## The canary

It took the largest room with a floor holder, whether or not they spoke. It now prefers a room of which its server has frames. A server has none of a room that it does not carry, so the rest are tried in turn.

## What listeners hear

Only a listener knows its gaps, so it adds a few bytes to the ping that it sends anyway. Sending each report once would lose the worst ones, since pings are lost when audio is.
So a report is repeated until a ping is answered, and a seat keeps one byte to count it once. A report whose answer dies with its server is counted again by the next.

## Measured

Two walks of [the checklist](../../docs/show-day.md) on a local cluster of seven nodes on three cores, with ffmpeg by WHIP and Prometheus 2.42. After the encoder was killed, the webhook had `speaker_lost` and the console showed dead air in 2.4 s both times, and `DeadAir` fired in 13.7 and 9.2 s. `SpeakerSilent` fired 40 s after a speaker with a stalled pipe was started.
