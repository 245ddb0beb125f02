import type { TestContext } from "node:test";

/** A browser's side of WebRTC. It connects at once, and never gives a connection up. */
export class Peer {
  static opened: Peer[] = [];
  /** One for each listener's connection to come. */
  static receivers: object[] = [];
  readonly connectionState = "connected";
  closed = false;
  /** What it sends. */
  track: unknown;

  constructor() {
    Peer.opened.push(this);
  }

  set onconnectionstatechange(listener: () => void) {
    listener();
  }

  addTransceiver(track: unknown) {
    this.track = track;
    const replaceTrack = async (next: unknown) => {
      this.track = next;
    };
    return { sender: { replaceTrack }, receiver: Peer.receivers.shift() };
  }

  getStats = async () => new Map();
  createOffer = async () => ({});
  async setLocalDescription(): Promise<void> {}
  async setRemoteDescription(): Promise<void> {}

  close(): void {
    this.closed = true;
  }
}

/** Until the test ends there is WebRTC, and every offer is taken. */
export function offerWebRtc(t: TestContext): void {
  Peer.opened = [];
  Object.assign(globalThis, { RTCPeerConnection: Peer });
  t.after(() => Object.assign(globalThis, { RTCPeerConnection: undefined }));
  t.mock.method(globalThis, "fetch", async (url: URL) => ({
    url: url.href,
    status: 201,
    headers: new Map([["Location", "sessions/s"]]),
    text: async () => "",
  }));
}
