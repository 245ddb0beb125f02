/** The tests' own recognition of speech, on sound that is spoilt in known ways. */
import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { spectrogram, WINDOW_SAMPLES } from "./support/spectrogram.js";
import { ANA, BEN, OTHER_SPEECH, RECORDED_WINDOWS, SAME_SPEECH, Speech } from "./support/speech.js";

const LENGTH = RECORDED_WINDOWS * WINDOW_SAMPLES;
const FRAME = 960;
const STARTS = [0, 50_021, 100_042, 150_063, 200_084, 250_105];

/** The sample at each place. */
type Sound = (at: number) => number;

const dir = mkdtempSync(join(tmpdir(), "stagecast-speech-"));
const [ana, ben] = [new Speech(dir, "ana", ANA), new Speech(dir, "ben", BEN)];
after(() => rmSync(dir, { recursive: true }));

/** The likeness to its own speech of each of several stretches of both, once it has been changed. */
function likenesses(change: (own: Sound, other: Sound) => Sound): number[] {
  const from =
    ({ samples }: Speech, start: number) =>
    (at: number) =>
      samples[(start + at) % samples.length] ?? 0;
  return [ana, ben].flatMap((speech) =>
    STARTS.map((start) => {
      const sound = change(from(speech, start), from(speech === ana ? ben : ana, start));
      return speech.likeness(spectrogram(Float32Array.from({ length: LENGTH }, (_, at) => sound(at))));
    }),
  );
}

const RECOGNISED: Record<string, (own: Sound) => Sound> = {
  "as it is": (own) => own,
  "with 20 ms skipped in every 100": (own) => (at) => own(at + FRAME * Math.floor(at / (4 * FRAME))),
  "with 20 ms repeated in every 100": (own) => (at) => own(at - FRAME * Math.floor(at / (5 * FRAME))),
};

for (const [name, change] of Object.entries(RECOGNISED)) {
  test(`speech is recognised ${name}, unless the stretch is mostly pauses`, () => {
    const judged = likenesses(change).filter((likeness) => likeness > 0);
    assert.ok(judged.length >= STARTS.length && Math.min(...judged) > SAME_SPEECH, judged.join());
  });
}

const REFUSED: Record<string, (own: Sound, other: Sound) => Sound> = {
  silence: () => () => 0,
  "a hum": () => (at) => Math.sin((2 * Math.PI * 440 * at) / 48_000),
  "speech that stops halfway": (own) => (at) => (at < LENGTH / 2 ? own(at) : 0),
  "speech that the other takes over halfway": (own, other) => (at) => (at < LENGTH / 2 ? own(at) : other(at)),
  "both at once": (own, other) => (at) => own(at) + other(at),
  "speech that is played backwards": (own) => (at) => own(LENGTH - at),
  "speech at twice the pitch": (own) => (at) => own(2 * at),
  "speech that has each frame twice": (own) => (at) => own(FRAME * Math.floor(at / (2 * FRAME)) + (at % FRAME)),
  "speech that skips every other frame": (own) => (at) => own(at + FRAME * Math.floor(at / FRAME)),
  "speech that skips one frame in three": (own) => (at) => own(at + FRAME * Math.floor(at / (2 * FRAME))),
  "speech that is stuck in a loop": (own) => (at) => own(at % (5 * FRAME)),
  "speech that lacks two frames in three": (own) => (at) => (at % (3 * FRAME) < FRAME ? own(at) : 0),
};

for (const [name, change] of Object.entries(REFUSED)) {
  test(`${name} is not recognised`, () => {
    const best = Math.max(...likenesses(change));
    assert.ok(best < SAME_SPEECH, `${best}`);
  });
}

test("neither speech is like the other", () => {
  const best = Math.max(...likenesses((_, other) => other));
  assert.ok(best < OTHER_SPEECH, `${best}`);
});
