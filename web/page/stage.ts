import type { Status } from "../src/index.js";
import { isOnStage } from "../src/monitor.js";

/** What the stage says: a name, if it is about somebody else, and the page's own words. */
export interface Headline {
  name?: string;
  words: string;
}

/** A new holder may still be connecting, and the status that says otherwise comes up to a second late. */
const CONNECTS_WITHIN_MS = 2000;

let seen = { grant: 0, sinceMs: 0 };

const cuesDueMs = new WeakMap<object, number>();

/** Counts down between statuses too. It is 0 without a cue. */
function secondsToCue({ handOff }: Status): number {
  if (!handOff?.inMs) return 0;
  const dueMs = cuesDueMs.get(handOff) ?? performance.now() + handOff.inMs;
  cuesDueMs.set(handOff, dueMs);
  return Math.max(1, Math.ceil((dueMs - performance.now()) / 1000));
}

export function listenersHeadline(status: Status): Headline {
  const { speaker, speakerState, handOff, grant, stage } = status;
  const seconds = secondsToCue(status);
  if (grant !== seen.grant) seen = { grant, sinceMs: performance.now() };
  if (seconds && handOff?.speaker === status.participant) return { words: `You get the floor in ${seconds} s` };
  if (stage) return { words: "The stage" };
  if (seconds && speaker) return { name: speaker, words: `has the floor for ${seconds} s more` };
  if (handOff) return handOff.speaker ? { name: handOff.speaker, words: "is getting the floor" } : { words: "Nobody" };
  if (!speaker) return { words: "Nobody" };
  const isAway = speakerState === "lost" && performance.now() - seen.sinceMs > CONNECTS_WITHIN_MS;
  return { name: speaker, words: isAway ? "(not connected)" : "has the floor" };
}

/** Whether the visitor has the floor, alone or on a stage, or is about to get it. */
export function isWanted(status: Status): boolean {
  return (status.handOff ?? status).speaker === status.participant || isOnStage(status);
}

export function isMuted(status: Status): boolean {
  return status.stage?.some(({ participant, muted }) => muted && participant === status.participant) ?? false;
}

export function speakersHeadline(status: Status): Headline {
  if (status.onAir && isMuted(status)) return { words: "You are on the stage, and muted" };
  const seconds = secondsToCue(status);
  if (status.onAir) return { words: seconds ? `You are on air for ${seconds} s more` : "You are on air" };
  if (seconds && status.handOff?.speaker === status.participant) return { words: `You go on air in ${seconds} s` };
  if (status.late) return { words: "You may be on air" };
  return { words: status.speaker === status.participant ? "You are not on air" : "Waiting for the floor…" };
}

export function describeVoices(
  status: Status | undefined,
  nameOf: (participant: string) => string,
  heard?: string[],
): string {
  return (status?.stage ?? [])
    .map(({ participant, muted, talking }) => {
      const talks = heard?.includes(participant) ?? talking;
      return nameOf(participant) + (muted ? " (muted)" : talks ? " (talking)" : "");
    })
    .join(", ");
}

/** Why a speaker is not on air. */
export function speakersNotice(status: Status): string {
  if (status.handOff || status.speaker !== status.participant) {
    return "You go on air as soon as you are given the floor. Press Leave the floor to close your microphone.";
  }
  return status.late
    ? "Your audio arrives so late that listeners miss some or all of it. Try a better network."
    : "You have the floor, but your audio does not reach the room. Wait: your microphone goes on air as soon as it can.";
}
