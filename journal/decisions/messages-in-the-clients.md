# A speaker's messages, and a player's delay

A caption must reach both brokers, be fenced with its speaker's frames, and be handed to the app as its word is heard, up to a minute later.

## From the speaker to the brokers

**Who numbers.** The speaker does, since two brokers cannot agree. Listeners take a number that never comes for a loss, so whatever can be refused is refused in the SDK before it has one: size, topic, floor, rate and retained values. The broker checks all of that again. Its `TOO_FAST` only means "later", which is what the voices of a stage get when together they pass the room's rate. The SDK then refuses new messages until the queue moves. Three voices that each offered 5,000 bytes a second for 10 s got 52 to 60 messages into each broker, where the rate allows 60, and none was left unconfirmed. The two brokers admitted different ones, 61 in all: a hostile speaker can so get up to twice the rate.

The fuzzer (`--messages`, seed 5007) found that a repeat of a later message could overtake one that waited. It was accepted, stuck behind the hole at every listener, and fenced. Messages now queue behind the first that a broker has held back.

Dividing the rate by the number of voices needs no queue, but leaves the one voice of twelve that sends captions 166 bytes a second.

**Who may send.** The first draft took messages only from the source that is on air. A browser has two sources, and a captioner works beside an encoder, so both needed an exception. Any source of the floor's holder may now send, and the check is gone.

**Whether the cluster can.** The status has a flag. The first guess was to set it for everybody, as the flags byte is documented. But 0.5.0 reads that whole byte as `mayPair`, so every released speaker would have begun to leave out datagrams. A speaker now asks in its ping's padding. The first status answers the hello and not a ping, so for one second a message waits, and is not refused.

**Retained values.** The SDK keeps them for later brokers, and each `SEND` lists them. An app that restarts is a new sender, so a newcomer would have got the old score beside the new. The broker keeps only the latest for a topic among the senders of one grant.

## The delay

| Design | A minute takes | A device that stalls | A caption that comes 2 s after its word |
|---|---|---|---|
| A ring of decoded sound behind the jitter buffer | 11.5 MB, so 11 players in the C library's heap | Is heard twice: now, and as a hole a minute later | Needs a second map from captures to the ring |
| **Arrivals kept as Opus, and the jitter buffer run on a clock that is behind** | 0.8 MB at 32 kbit/s, and 16 MiB at most | Once | Is simply early |

These sizes are computed, and only the second was built. With it nothing about age or fences is new: at 60 s the sound and the statistics equal those of a live player, block for block (`RoomPlaybackTest`). The delay could also hide a failover, by releasing frames at their capture time and not at their arrival. It would then no longer add just what was chosen, so it does not.

A change fades out over 10 ms, pauses or skips, and fades in. Stretching would take a quarter of a minute for a nudge of 300 ms at the 2% that cannot be heard.

The player used to drop all sound when the wall clock stepped by 10 ms, and when its token was renewed. With a delay either would have cost a minute. It now drops it only for a step that is longer than the delay, and for another room.

## When a message is due

Each track knows how long after its capture its sound goes to the device, and a message follows its sender's track. With no sound yet, it waits as a frame would that had made the same trip, so the first word of a far speaker is not preceded by its caption. The device's own buffer is added: 60 ms with Java Sound, which alone is over the limit of 40 ms.

Measured in the simulation, as the caption's time less that of its beep, in steps of 10 ms (`SpeakerMessagesTest`):

| Case | Offset |
|---|---|
| Across a hand-off to a speaker 1 to 60 ms away, with and without silences, delayed or not | 10 ms |
| Tracks of two voices, 1 and 40 ms away | 10 ms |
| Their mix, one voice at a time | 0 ms |
| Their mix, both at once | 0 ms for the far voice, **80 ms** for the near one |

On real processes, a Java microphone sent 60 captions with 60 beeps to two Java players, one of them 5 s behind, while their voice server and then a broker were killed. Both got all 60, from 0 to 18 ms after the beep (one run, six nodes and the clients on four cores).

A mix is dated by its oldest voice, so the last row is a known issue. The cure is for the mixer to state each voice's lead beside the talkers' names, which changes what released apps are sent.

## The fence in a player

A message comes with the time until which the relay vouches for its speaker, at most 400 ms ahead. Dropping it then would lose captions to any hiccup of a phone's main thread. So the listener reports each later vouch, a message whose time is up waits for one, and it is reported missed after 5 s. The check is made on the thread that calls the app. A message whose word would be played after its speaker's deadline leaves 30 ms before that.

The C library checks once more in its queue of events, and Swift on the main queue. A message that expires there is reported missed.
