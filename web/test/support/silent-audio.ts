/** As much of a browser's audio classes as a speaker or a listener touches before its first packet. */
class Silent {
  readonly audioWorklet = { addModule: async () => {} };
  readonly port = {};
  createMediaStreamSource = () => ({ connect() {} });
  createMediaStreamDestination = () => ({ stream: { getTracks: () => [] } });
  configure(): void {}
  close(): void {}
}

export const AUDIO = {
  Audio: Silent,
  AudioContext: Silent,
  AudioDecoder: Silent,
  AudioEncoder: Silent,
  AudioWorkletNode: Silent,
  MediaStream: Silent,
};

export const MICROPHONE = { getAudioTracks: () => [new EventTarget()] } as unknown as MediaStream;
