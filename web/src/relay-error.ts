const FINAL = new Set([
  "bad_token",
  "token_expired",
  "wrong_role",
  "room_ended",
  "replaced",
  "removed",
  "bad_request",
  "unsupported_browser",
  "microphone_lost",
]);

/** Why a connection was refused or lost. `reason` is a name such as `room_ended`; docs/browsers.md lists them. */
export class RelayError extends Error {
  constructor(
    readonly reason: string,
    readonly retryMs = 0,
    /** A server that may have room. */
    readonly elsewhere?: string,
  ) {
    super(reason.replaceAll("_", " "));
    this.name = "RelayError";
  }

  /** Whether a new token could help. */
  get blamesToken(): boolean {
    return this.reason === "bad_token" || this.reason === "token_expired";
  }

  /** Whether the connection failed or broke with no word from a server. */
  get isUnanswered(): boolean {
    return this.reason === "connection_lost" || this.reason === "unreachable";
  }

  /** Whether trying again cannot help. */
  get isFinal(): boolean {
    return FINAL.has(this.reason);
  }
}
