import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { join } from "node:path";
import { SIREN } from "./siren.js";
import { likeness, type Spectrogram, spectrogram } from "./spectrogram.js";

const FFMPEG = process.env.FFMPEG ?? "ffmpeg";
const BITRATE = "32k";

export const ANA =
  "Welcome to the grand final. Five players, one map, and everything to lose. Here they come, out of the gate!";
export const BEN =
  "Oh! What a shot. No. No way. He clutches it, unbelievably, with a single point of health remaining. Wow.";

/** The same speech scores 0.94 or more after Opus, even on a busy machine. */
export const SAME_SPEECH = 0.9;

/** Different speech scores about 0.6. */
export const OTHER_SPEECH = 0.8;

/** So many windows are recorded to recognise speech. */
export const RECORDED_WINDOWS = 150;

/** A synthesized sentence, which ffmpeg can send in a loop and a test can recognise. */
export class Speech {
  readonly file: string;
  readonly samples: Float32Array;
  readonly #spectrogram: Spectrogram;

  constructor(dir: string, name: string, text: string) {
    this.file = join(dir, `${name}.wav`);
    const spoken = execFileSync("espeak-ng", ["--stdout", text]);
    execFileSync(FFMPEG, ["-v", "error", "-i", "-", "-ar", "48000", this.file], { input: spoken });
    const raw = execFileSync(FFMPEG, ["-v", "error", "-i", this.file, "-f", "f32le", "-"], { maxBuffer: 1 << 24 });
    this.samples = new Float32Array(new Uint8Array(raw).buffer);
    this.#spectrogram = spectrogram(this.samples);
  }

  /** How like a recording is to any stretch of this speech, up to 1. */
  likeness(heard: Spectrogram): number {
    return likeness(heard, this.#spectrogram);
  }

  sendByWhip(url: string, token: string, bitrate = BITRATE): ChildProcess {
    return this.#send(bitrate, "-f", "whip", "-authorization", token, `${url}/v1/whip`);
  }

  sendOnTheLeft(url: string, token: string): ChildProcess {
    return this.#send("64k", "-af", "pan=stereo|c0=c0", "-f", "whip", "-authorization", token, `${url}/v1/whip`);
  }

  /** In place of the speech, a hum that never pauses, so that any silence is a fault. */
  sendHum(url: string, token: string): ChildProcess {
    const hum = ["-af", "aeval=sin(2*PI*440*t)/4"];
    return this.#send(BITRATE, ...hum, "-f", "whip", "-authorization", token, `${url}/v1/whip`);
  }

  sendSiren(url: string, token: string): ChildProcess {
    return this.#send("64k", "-af", `aeval=${SIREN}`, "-f", "whip", "-authorization", token, `${url}/v1/whip`);
  }

  /** Sends plain RTP with this SSRC to one port. */
  sendByRtp(ssrc: number, port: number): ChildProcess {
    return this.#send(BITRATE, "-f", "rtp", "-ssrc", String(ssrc), `rtp://127.0.0.1:${port}?rtcpport=${port}`);
  }

  /** Returns a file that repeats it for two minutes. */
  encodeAsOgg(): string {
    const ogg = `${this.file}.opus`;
    const encoder = ["-c:a", "libopus", "-b:a", BITRATE, "-compression_level", "2"];
    execFileSync(FFMPEG, ["-v", "error", "-stream_loop", "-1", "-i", this.file, "-t", "120", ...encoder, ogg]);
    return ogg;
  }

  #send(bitrate: string, ...output: string[]): ChildProcess {
    // Read 20 ms at a time, as from a microphone. In bursts, the player would build a deep buffer that hides gaps.
    // ffmpeg would also make up for its handshake by running 5% fast, and the player would shorten the speech to keep up.
    const live = ["-re", "-readrate_initial_burst", "0.001", "-readrate_catchup", "1", "-max_size", "1920"];
    const input = ["-v", "error", ...live, "-stream_loop", "-1", "-i", this.file, "-t", "300"];
    const encoder = ["-c:a", "libopus", "-ac", "2", "-b:a", bitrate];
    return spawn(FFMPEG, [...input, ...encoder, ...output], { stdio: ["ignore", "ignore", "inherit"] });
  }
}
