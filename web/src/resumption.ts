/** As long as a receipt is good. */
const LIFE_MS = 5 * 60_000;

const VERSION = 1;

/** What a listener saves so that a later one can go on from it. It is only ever a hint. */
export interface Resumption {
  room: string;
  participant: string;
  receipt: string;
  /** The one of the application's URLs by which it got in. */
  url: string;
  udpBlocked: boolean;
}

export function writeResumption(resumption: Resumption): string {
  return encode(new TextEncoder().encode(JSON.stringify({ ...resumption, version: VERSION, savedMs: Date.now() })));
}

/** Undefined for a text that is damaged, of another version or too old. Its receipt comes marked as restored. */
export function readResumption(text: string): Resumption | undefined {
  try {
    const { version, savedMs, room, participant, receipt, url, udpBlocked } = parse(text);
    if (version !== VERSION || !(Date.now() - Number(savedMs) < LIFE_MS)) return undefined;
    return {
      room: String(room),
      participant: String(participant),
      // What is saved may be restored twice, so the relay must take each restorer for a new device.
      receipt: marked(String(receipt), "new device"),
      url: String(url),
      udpBlocked: udpBlocked === true,
    };
  } catch {
    return undefined;
  }
}

/** Whether the token names the resumption's room and participant. The relay is the judge of all else. */
export function isFor(resumption: Resumption, token: string): boolean {
  try {
    const claims = parse(token.split(".")[1] ?? "");
    return claims.room === resumption.room && claims.sub === resumption.participant;
  } catch {
    return false;
  }
}

/** Whether its bearer may be a voice of a stage. */
export function maySpeak(token: string): boolean {
  try {
    return parse(token.split(".")[1] ?? "").role === "speaker";
  } catch {
    return false;
  }
}

/** A listener's receipt, with the byte that says how its bearer ranks among its participant's devices. */
export function marked(receipt: string, as: "new device" | "same device"): string {
  return encode(Uint8Array.of(...decode(receipt), Number(as === "new device")));
}

function parse(base64url: string): Record<string, unknown> {
  return JSON.parse(new TextDecoder().decode(decode(base64url)));
}

function encode(bytes: Uint8Array): string {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}

function decode(base64url: string): Uint8Array {
  return Uint8Array.from(atob(base64url.replaceAll("-", "+").replaceAll("_", "/")), (char) => char.charCodeAt(0));
}
