import { ApiError, call, path, type Room, type RoomNow, readAgain } from "./api.js";
import { ask, type Question } from "./dialogs.js";
import { legible } from "./names.js";
import { grantee, people } from "./stage.js";

function holderOf(room: Room): string {
  if (room.cue_at_ms) return `A hand-off to ${grantee(room)} is cued, and any holder is heard until then.`;
  if (room.stage.length > 0) return `The stage of ${grantee(room)} has it now.`;
  return room.floor.speaker ? `${grantee(room)} has it now.` : "It is free.";
}

/**
 * Gives the floor to the dialog's speaker, or frees it if the dialog has none. A change that somebody else has made
 * meanwhile is not undone unseen: the dialog shows the new holder, and may be confirmed again.
 */
function askToMove(room: Room, dialog: string, title: string, explain: (room: Room) => string): void {
  const target = path`/v1/rooms/${room.name}`;
  let shownGrant = room.floor.grant;
  let speaker = "";
  const question: Question = {
    dialog,
    title,
    explanation: explain(room),
    async change(field) {
      speaker = field("speaker");
      if (dialog === "floor" && !speaker) throw new ApiError(400, "Type the speaker's name.");
      const now = await readAgain(room);
      const { grant } = now.floor;
      if (grant !== shownGrant && now.floor.speaker !== speaker) {
        shownGrant = grant;
        question.explanation = explain(now);
        throw new ApiError(409, "The floor has changed meanwhile. Press again to go ahead all the same.");
      }
      if (speaker) await call("PUT", `${target}/floor`, { speaker, expected_revision: now.stage_revision });
      else await call("DELETE", `${target}/floor?expected_revision=${now.stage_revision}`);
    },
    async isDone() {
      const { floor } = await call<Room>("GET", target);
      return floor.speaker === speaker && !floor.pending;
    },
  };
  ask(question);
}

export function askToPassFloor(shown: RoomNow): void {
  const { room } = shown;
  const speakers = people(shown);
  document.querySelector("#connected")?.replaceChildren(...speakers.map((speaker) => new Option(speaker, speaker)));
  const connected =
    speakers.length > 0 ? `Connected: ${speakers.map(legible).join(", ")}.` : "No speaker is connected.";
  askToMove(room, "floor", `Pass the floor of ${legible(room.name)}`, (now) => `${holderOf(now)} ${connected}`);
}

export function askToFreeFloor({ room }: RoomNow): void {
  const explain = (now: Room) => `${holderOf(now)} The holder is cut off at once.`;
  askToMove(room, "confirm", `Free the floor of ${legible(room.name)}?`, explain);
}
