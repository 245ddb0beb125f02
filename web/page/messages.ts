import { RelayError } from "../src/index.js";

const ASK_FOR_A_LINK = "Ask whoever invited you for a new link.";

/** What went wrong, and then what to do about it. */
const PROBLEMS: Record<string, string> = {
  no_token: "This link has no token. Open the whole link that you were given: it ends in #token=…",
  cut_link: "This link is cut short or damaged. Copy the whole link again, and paste it into the address bar.",
  bad_token: `This link is not valid here: it was altered, or is for another cluster. ${ASK_FOR_A_LINK}`,
  token_expired: `This link has expired. ${ASK_FOR_A_LINK}`,
  wrong_role: "This link does not allow that. Ask whoever invited you for a listener's or a speaker's link.",
  no_such_room: "This room does not exist. If the show has not begun, try again later; otherwise ask for a new link.",
  room_ended: "The room has ended. You can close this page.",
  replaced:
    "This link is now in use in another tab or by somebody else. Press Listen to take it back, or ask for your own.",
  removed: "You were removed from the room. To come back, ask the host for a new link.",
  unsupported_browser: "This network blocks WebRTC, and this browser has no other way. Try another browser or network.",
  unreachable: "No server answers. Check your network, and try again.",
  unavailable: "The cluster cannot do that right now. Try again in a moment.",
  stage_on_air: "A stage has the floor, and you are not on it. Ask the host to add you.",
  long_name: "That name is too long. Shorten it, and try again.",
  bad_name: "That name has a character that cannot be shown. Type it again instead of pasting it.",
  no_microphone: "The microphone is not available. Plug it in, allow it for this page, and try again.",
  microphone_lost: "Your microphone was disconnected, and you are off air. Plug it in, and take the floor again.",
};

export const OUT_OF_TOUCH = "No server can tell this page who speaks. Keep this page open: it keeps trying.";

/** What the page is waiting for, by the cause of the last failed attempt. */
const WAITS: Record<string, string> = {
  overloaded: "The room is full for now. Keep this page open: you get in as soon as there is a seat.",
  no_answer: OUT_OF_TOUCH, // It may be the servers or the visitor's own network.
  udp_blocked: "Your network blocks WebRTC. Keep this page open: it is trying another way.",
  no_such_room: "Looking for the room…",
};

export function describeProblem(error: unknown): string {
  if (!(error instanceof RelayError)) return error instanceof Error ? error.message : String(error);
  return PROBLEMS[error.reason] ?? `The connection ended: ${error.message}. Reload the page to try again.`;
}

export function describeWait(cause: RelayError): string {
  const usual =
    "No server can take you right now. Keep this page open: it keeps trying. If this lasts, check your network.";
  return WAITS[cause.reason] ?? usual;
}

export const PLAYS_ON =
  "You still hear the room, but no server can tell this page who speaks. Keep it open: it keeps trying.";

export const WANTED_ON_AIR = "You are wanted on air. To speak from this page, press Take the floor.";

export const PROMPTING = "Your browser is asking whether this page may use the microphone. Allow it to take the floor.";

export const NO_MONITOR = `You cannot hear the other voices, since this link is no longer valid. ${ASK_FOR_A_LINK}`;
