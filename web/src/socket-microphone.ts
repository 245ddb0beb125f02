import type { Link } from "./link.js";
import { RelayError } from "./relay-error.js";

const SAMPLE_RATE = 48_000;
const FRAME_SAMPLES = 960;
const FRAME_MS = 20;
const BITS_PER_SECOND = 32_000;

/** Runs on the audio thread, and passes on each 20 ms with the time at which it ended. */
const COLLECTOR = `registerProcessor("collector", class extends AudioWorkletProcessor {
  samples = [];
  process([[channel = []]]) {
    this.samples.push(...channel);
    if (this.samples.length >= ${FRAME_SAMPLES}) {
      this.port.postMessage({ data: Float32Array.from(this.samples.splice(0, ${FRAME_SAMPLES})), endS: currentTime });
    }
    return true;
  }
});`;

export function requireEncoder(): void {
  if (typeof AudioEncoder === "undefined") throw new RelayError("unsupported_browser");
}

/** Turns a microphone into Opus packets until the link closes. Capture times are on `performance.now()`. */
export async function encodeMicrophone(
  link: Link,
  track: MediaStreamTrack,
  send: (packet: EncodedAudioChunk, captureMs: number, dbfs: number) => void,
): Promise<void> {
  const context = new AudioContext({ sampleRate: SAMPLE_RATE });
  link.onClose(() => void context.close());
  await context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(COLLECTOR)}`).catch(() => {
    throw new RelayError("unsupported_browser"); // as under a content security policy that forbids such scripts
  });

  const encoding: { captureMs: number; dbfs: number }[] = [];
  const encoder = new AudioEncoder({
    output: (packet) => {
      const { captureMs = 0, dbfs = 0 } = encoding.shift() ?? {};
      send(packet, captureMs, dbfs);
    },
    error: () => link.lose(new RelayError("unsupported_browser")),
  });
  encoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1, bitrate: BITS_PER_SECOND });

  const collector = new AudioWorkletNode(context, "collector", {
    numberOfOutputs: 0,
    channelCount: 1,
    channelCountMode: "explicit",
  });
  let timestamp = 0;
  collector.port.onmessage = ({
    data: { data, endS },
  }: MessageEvent<{ data: Float32Array<ArrayBuffer>; endS: number }>) => {
    // A busy page reads its messages late, and that wait counts as age.
    const captureMs = performance.now() - 1000 * (context.currentTime - endS) - FRAME_MS;
    const power = data.reduce((sum, sample) => sum + sample * sample, 0) / FRAME_SAMPLES;
    encoding.push({ captureMs, dbfs: 10 * Math.log10(power) });
    const shape = { sampleRate: SAMPLE_RATE, numberOfFrames: FRAME_SAMPLES, numberOfChannels: 1 };
    const audio = new AudioData({ ...shape, format: "f32", timestamp, data });
    timestamp += 1000 * FRAME_MS;
    encoder.encode(audio);
    audio.close();
  };
  link.onClose(() => {
    collector.port.onmessage = null;
    if (encoder.state !== "closed") encoder.close();
  });
  context.createMediaStreamSource(new MediaStream([track])).connect(collector);
}
