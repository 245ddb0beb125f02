import {
  ApiError,
  call,
  type Holder,
  path,
  type Room,
  type RoomNow,
  readAgain,
  type Speaker,
  type Voice,
} from "./api.js";
import { ask } from "./dialogs.js";
import { legible } from "./names.js";
import { type Fields, find } from "./page.js";
import { type Column, element, fill, toned } from "./table.js";

const STAGE = "@stage";
const SPEAKERS_LISTED = 10;
const PLACES = Array.from({ length: 12 }, (_, index) => index + 1);

function air({ participant, air }: Speaker, stage: Voice[]): HTMLElement {
  if (air === "none") return toned("faint", "off");
  const isMuted = stage.some((voice) => voice.muted && voice.participant === participant);
  if (isMuted && air !== "lost") return toned("faint", "muted");
  return toned(air === "on_air" ? "good" : "warn", air.replace("_", " "));
}

function showSpeakers(speakers: Speaker[], stage: Voice[], problem = ""): void {
  const columns: Column<Speaker>[] = [
    ["Connected", ({ participant }) => (participant === STAGE ? "the mixers" : legible(participant))],
    ["Air", (speaker) => air(speaker, stage)],
    ["Sources", ({ sources }) => sources.map(({ node, state }) => `${node || "app"} ${state}`).join(", ")],
  ];
  fill(find("#stage table"), columns, speakers);
  find("#stage table").createCaption().replaceChildren(toned("bad", problem));
}

/** The connected speakers, without the mixers. */
export function people({ speakers }: RoomNow): string[] {
  return speakers.filter((name) => name !== STAGE);
}

/** It is empty if nobody has the floor. */
export function nameOf({ speaker, stage }: Holder): string {
  const voices = stage.map(({ participant, muted }) => legible(participant) + (muted ? " (muted)" : ""));
  return voices.join(" + ") || legible(speaker);
}

/** Whom the floor was last given to. During a cue that is the successor. */
export function grantee({ floor, stage }: Room): string {
  return nameOf({ speaker: floor.speaker, stage });
}

/** Whether a speaker is cued who is known not to be connected. */
export function isCuedInVain({ room, speakers }: RoomNow): boolean {
  const isListWhole = speakers.length < SPEAKERS_LISTED;
  return room.cue_at_ms !== 0 && room.stage.length === 0 && isListWhole && !speakers.includes(room.floor.speaker);
}

function input(label: string, properties: Partial<HTMLInputElement>): HTMLElement {
  return Object.assign(element("input"), { ariaLabel: label, autocomplete: "off", ...properties });
}

function row(place: number, voice: Voice | undefined): HTMLElement {
  const name = input(`Voice ${place}`, { name: `voice${place}`, defaultValue: voice?.participant ?? "" });
  name.setAttribute("list", "connected");
  const gain = { name: `gain${place}`, type: "number", min: "-60", max: "20", defaultValue: `${voice?.gain_db ?? 0}` };
  const mute = { name: `mute${place}`, type: "checkbox", defaultChecked: voice?.muted ?? false };
  return element(
    "p",
    name,
    " ",
    element("label", input(`Gain of voice ${place}`, gain), " dB"),
    element("label", input(`Mute voice ${place}`, mute), " muted"),
  );
}

function voicesIn(field: Fields): Voice[] {
  return PLACES.filter((place) => field(`voice${place}`)).map((place) => ({
    participant: field(`voice${place}`).normalize(),
    gain_db: Number(field(`gain${place}`)),
    muted: field(`mute${place}`) !== "",
  }));
}

function isSame(one: unknown, other: unknown): boolean {
  return JSON.stringify(one) === JSON.stringify(other);
}

/** Until the dialog closes. */
function watchSpeakers(target: string, shown: () => RoomNow): void {
  let isOpen = true;
  const look = async () => {
    const seen = await call<{ speakers: Speaker[] }>("GET", `${target}/speakers`).catch((error: Error) => error);
    if (!isOpen) return;
    if (seen instanceof Error) showSpeakers([], [], `The speakers are unknown: ${seen.message}`);
    else showSpeakers(seen.speakers, shown().holder.stage);
    setTimeout(look, 1000);
  };
  showSpeakers([], []);
  find<HTMLDialogElement>("#stage").onclose = () => {
    isOpen = false;
  };
  void look();
}

/** `shown` gives the room as the page shows it at that moment. */
export function askForStage(shown: () => RoomNow): void {
  const { room, holder } = shown();
  const heard = nameOf(holder) ? `Now it is with ${nameOf(holder)}` : "It is free now";
  const target = path`/v1/rooms/${room.name}`;
  let voices: Voice[] = [];
  find("#connected").replaceChildren(...people(shown()).map((name) => new Option(name, name)));
  find("#stage .voices").replaceChildren(
    ...PLACES.map((place) => row(place, (room.stage.length > 0 ? room : holder).stage[place - 1])),
  );
  ask({
    dialog: "stage",
    title: `The stage of ${legible(room.name)}`,
    explanation: `These voices get the floor together. ${heard}${room.cue_at_ms ? `, and ${grantee(room)} is cued` : ""}.`,
    async change(field) {
      voices = voicesIn(field);
      const now = await readAgain(room);
      if (!isSame([now.floor.grant, now.stage], [room.floor.grant, room.stage]) && !isSame(now.stage, voices))
        throw new ApiError(
          409,
          "Somebody has changed the floor or the stage meanwhile. Close this, and open it again.",
        );
      await call("PUT", `${target}/stage`, { voices, expected_revision: now.stage_revision });
    },
    async isDone() {
      const { floor, stage } = await call<Room>("GET", target);
      return isSame(stage, voices) && !floor.pending;
    },
  });
  watchSpeakers(target, shown);
}
