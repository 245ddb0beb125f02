import type { RelayError } from "./relay-error.js";

export type Transport = "webrtc" | "websocket";

/** Chooses the transport of a listener's next attempt. A network may start or stop blocking either at any time. */
export class Transports {
  #udpBlocked = false;
  #outOfPeers = false;
  #webRtcHasWorked = false;
  /** How many more attempts by WebSocket may fail before WebRTC is tried again. */
  #socketAttempts = 0;

  constructor(
    private readonly only: Transport | undefined,
    private readonly urls: number,
  ) {}

  get next(): Transport {
    return this.only ?? (this.#socketAttempts > 0 ? "websocket" : "webrtc");
  }

  get udpBlocked(): boolean {
    return this.#udpBlocked;
  }

  /** For a network on which UDP was lately blocked. WebRTC is tried once the socket plays. */
  beginBySocket(): void {
    this.#socketAttempts = this.urls;
  }

  onConnected(by: Transport): void {
    this.#webRtcHasWorked ||= by === "webrtc";
    this.#udpBlocked &&= by === "websocket";
    this.#outOfPeers &&= by === "websocket";
    if (this.#udpBlocked || this.#outOfPeers) this.#useSockets();
    else this.#socketAttempts = 0;
  }

  /** A path that has gone silent is replaced by a WebSocket first, which takes half the round trips. */
  onTrouble({ reason, isUnanswered }: RelayError): void {
    this.#udpBlocked ||= reason === "udp_blocked";
    this.#outOfPeers ||= reason === "too_many_peer_connections";
    const webRtcMayWork = this.#webRtcHasWorked || !this.#udpBlocked;
    if (["udp_blocked", "too_many_peer_connections", "no_answer"].includes(reason)) this.#useSockets();
    else if (reason === "unsupported_browser" && webRtcMayWork) this.#socketAttempts = 0;
    else if (isUnanswered) this.#socketAttempts--;
  }

  #useSockets(): void {
    this.#socketAttempts = this.#webRtcHasWorked ? this.urls : Infinity;
  }
}
