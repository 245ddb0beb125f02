import type { RelayError } from "./relay-error.js";

export type Transport = "webrtc" | "websocket";

/** Chooses the transport of each attempt. A network may start or stop blocking either at any time. */
export class Transports {
  #next: Transport;
  #webRtcHasWorked = false;
  #socketFailures = 0;

  constructor(
    private readonly only: Transport | undefined,
    private readonly urls: number,
  ) {
    this.#next = only ?? "webrtc";
  }

  get next(): Transport {
    return this.#next;
  }

  onConnected(): void {
    this.#webRtcHasWorked ||= this.#next === "webrtc";
    this.#socketFailures = 0;
  }

  /** Returns whether it has turned to the other transport. */
  turnsFrom(refusal: RelayError): boolean {
    if (this.only) return false;
    if (this.#next === "webrtc") {
      if (refusal.reason !== "udp_blocked") return false;
      this.#next = "websocket";
      return true;
    }
    if (refusal.reason === "connection_lost") this.#socketFailures++;
    const useless = refusal.reason === "unsupported_browser" || this.#socketFailures >= this.urls;
    if (!useless || !this.#webRtcHasWorked) return false;
    this.#next = "webrtc";
    this.#socketFailures = 0;
    return true;
  }
}
