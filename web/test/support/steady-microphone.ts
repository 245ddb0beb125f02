declare const MediaStreamTrackProcessor: new (init: {
  track: MediaStreamTrack;
  maxBufferSize: number;
}) => {
  readable: ReadableStream<AudioData>;
};
declare const MediaStreamTrackGenerator: new (init: {
  kind: "audio";
}) => MediaStreamTrack & { writable: WritableStream<AudioData> };

/** In blocks of 10 ms, so that none is dropped while the page is busy. */
const BUFFERED_BLOCKS = 100;

/**
 * Chromium's fake microphone leaves out the time for which its thread was held up, which a real one would have buffered.
 * On a busy host its samples then fall ever further behind the clock. This repeats a block for each that it left out.
 */
export function steady(microphone: MediaStream): MediaStream {
  const [track] = microphone.getAudioTracks();
  if (!track) throw new TypeError("the stream has no audio track");
  const generator = new MediaStreamTrackGenerator({ kind: "audio" });
  let dueUs: number | undefined;
  const fill = new TransformStream<AudioData, AudioData>({
    transform(block, out) {
      const { numberOfFrames, numberOfChannels, sampleRate, duration, timestamp } = block;
      const data = new Float32Array(numberOfFrames * numberOfChannels);
      block.copyTo(data, { planeIndex: 0, format: "f32" });
      block.close();
      for (dueUs ??= timestamp; dueUs < timestamp + duration / 2; dueUs += duration) {
        out.enqueue(
          new AudioData({ format: "f32", numberOfFrames, numberOfChannels, sampleRate, data, timestamp: dueUs }),
        );
      }
    },
  });
  const { readable } = new MediaStreamTrackProcessor({ track, maxBufferSize: BUFFERED_BLOCKS });
  void readable.pipeThrough(fill).pipeTo(generator.writable);
  return new MediaStream([generator]);
}
