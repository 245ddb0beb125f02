# The Android library

The player gave sound, but each app still had to write what Android demands around it. Of each choice below, only the chosen side was built.

- **No AndroidX.** Media3 would bring a session and a notification, but it needs Gradle to build against, and ties apps to its version. The platform's own classes do the job from API level 26.
- **A binder, not a `MediaBrowserService`.** A screen needs the relay's causes and the speaker's state, which a media session could carry only as untyped extras.
- **The service stays in the foreground while paused.** Android 12 may refuse to let it back after a call. It holds no seat, socket or wake lock meanwhile.
- **It ducks by itself.** Android does not duck speech, and expects a pause, which would lose live words.
- **No microphone in the service.** Every app would inherit the permission for such a service, and have to justify it to its store.
- **A Maven profile.** Android's classes are a large download, so only the release and the linter compile the library. The tests need artifacts that only Google publishes, so they are a suite apart, which starts from the release archive.

## Figures

In seven runs on a busy machine, with two or four cores, the longest time without a decoded packet was 21 to 46 ms through a change of address or a killed server. A packet lasts 20 ms, and the links had no delay.
R8 made a dex of 477 KB from the sample with all its libraries, and the APK had 291 KB. Nothing ran on a phone.

## Devices that take much at once

The device's clock leant towards the mean of its calls, and took a difference of 150 ms either way for a stall. In the simulation, a device that took 200 ms at once broke the sound up.
The clock now keeps to the earliest call, so running ahead is never a stall, and it learns how late the first call of a burst usually is. Bursts of 300 ms play without a flaw after two seconds.
