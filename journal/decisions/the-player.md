# The player

The SDK gave raw Opus packets, so every app had to build its own decoder, buffer and concealment. That was the first reason to choose another product.
Of each list below, only the chosen option was built.

## The decoder

Concentus, a Java port of libopus. It runs unchanged on a JVM and on Android, and can be translated with the rest of the client. libopus through JNI is newer and quicker, but needs a binary for every platform.

## The buffer

`Playout` already said when each frame is due, so the player adds no second policy. It only makes the sound follow that schedule, by repeating or dropping one pitch period when it is over 8 ms off.
Drift between two devices is the same error, and needs no code of its own. Resampling would correct drift more smoothly, but changes the pitch when it must catch up 100 ms.

A device asks in bursts, so its time is counted in samples and only leans towards the clock. With the raw clock, a device that takes 40 ms at once would look 15 ms early and late in turns.

Age is judged when a frame goes to the device, not when it sounds. A Bluetooth headset adds up to 200 ms, and would otherwise silence every far listener.

## The speaker's name

Frames carry a grant and no name.

- **In the audio datagrams.** Every listener would pay for it, and clients of 0.3.0 cannot skip it.
- **Pushed at each hand-off.** That is a burst of one sealed datagram for each listener, just when the new speaker's first frames must go out, and a lost one still needs a question.
- **Asked for.** Chosen. Only clients that show names pay. Each answer says over how long to spread the next questions, so a small room has the name in a round trip, and a server gets at most 20,000 questions a second for a large one.

The same name keeps a participant's own voice out, also when they speak from another device. A player with a speaker's token holds a new grant's frames until it has the name.

## What went wrong

- After a device had stood still for 5 s, the player dropped the old frames but went on to *conceal* them, so 100 ms of the old voice came out. A break in the device's clock now resets the decoder.
- The first test of FEC found no copies: Opus takes a steady hum for background noise after 0.4 s. In synthesized speech, 87% of the packets have one.
- Counting the device's time in samples hid that a device which takes 100 ms at once needs frames 50 ms before they are due. It concealed 6% of a clean link. Each frame now also waits for as long as the device asks ahead.
- Concealment carried a fenced speaker's voice on past the hand-off's deadline. It now fades out within 10 ms there.
- A speaker's own player spread its question for the name like any listener's, so in a large room it would have missed the first seconds of each turn. It now asks at once.
- The catalog forgets the old holder when the next grant is committed, so the name is empty while that is pending. A speaker's player took that for somebody else's, and now plays no such turn.

[The comparison with Chromium](../measurements/the-player-beside-chromium.md) has the figures, and the buffers that lost.
