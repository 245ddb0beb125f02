# The C library uses libopus

## The problem

The first C library translated Concentus with the rest, so that it needed no codec. A profile put 84% of a speaker's time into translated code, mostly the encoder, and all of that runs under the process's one lock.

## The options

User CPU for each 20 ms frame of speech, start included, in single runs of 10 s on a busy machine. They show the order of the options, and no more.

| Option | Play | Speak | Code and data |
|---|---|---|---|
| Concentus translated, gcc `-O3` ([patch](the-c-library-uses-libopus.concentus.patch)) | 780 µs | 1,930 µs | 3.1 MB |
| The same, with TeaVM's fullest inlining | 760 µs | 1,010 µs | 3.9 MB |
| libopus, `-Os` | 500 µs | 430 µs | 1.6 MB |
| **libopus, `-O2`, and sound crosses by one copy** | 400 µs | 360 µs | 1.8 MB |

Callgrind showed why `-Os` lost: every check of an index stayed a call, and turning samples into bytes and back took 130,000 instructions a frame, a third as many as libopus itself.
The last two changes were made together, and were not timed apart.

libopus costs a third dependency, and a speaker's bytes reach C. It is the decoder that every browser exposes in that way. To keep the traces exact, the codec is a service of the C half, so a replay is given the samples that Concentus made on the JVM.
