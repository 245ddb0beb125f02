/** As much of a browser's audio classes as a speaker touches before its first packet. */
class Silent {
  readonly audioWorklet = { addModule: async () => {} };
  readonly port = {};
  createMediaStreamSource = () => ({ connect() {} });
  configure(): void {}
  close(): void {}
}

export const AUDIO = { AudioContext: Silent, AudioEncoder: Silent, AudioWorkletNode: Silent, MediaStream: Silent };

export const MICROPHONE = { getAudioTracks: () => [new EventTarget()] } as unknown as MediaStream;
