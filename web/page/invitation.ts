import { RelayError } from "../src/index.js";

/** Every kind of signature that the relay takes has 64 bytes or more. */
const SHORTEST_SIGNATURE_CHARS = 86;

/** The token in the page's link. Its claims are for display only. */
export interface Invitation {
  token: string;
  room: string;
  role: string;
}

/** Throws for a link that no server could take. */
export function readInvitation(fragment: string): Invitation {
  const token = new URLSearchParams(fragment).get("token");
  if (!token) throw new RelayError("no_token");
  const [, payload = "", signature = ""] = token.split(".");
  const { room, role } = claimsIn(payload);
  const isWhole = signature.length >= SHORTEST_SIGNATURE_CHARS && /^[\w=-]+\.[\w=-]+\.[\w=-]+$/.test(token);
  if (!isWhole || typeof role !== "string") throw new RelayError("cut_link");
  if (typeof room !== "string" || !["listener", "speaker"].includes(role)) throw new RelayError("wrong_role");
  return { token, room, role };
}

function claimsIn(payload: string): { room?: unknown; role?: unknown } {
  try {
    const binary = atob(payload.replaceAll("-", "+").replaceAll("_", "/"));
    return JSON.parse(new TextDecoder().decode(Uint8Array.from(binary, (char) => char.charCodeAt(0)))) ?? {};
  } catch {
    return {};
  }
}
