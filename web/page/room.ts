import { type ConnectionState, Listener, type RelayError, Speaker, type Status } from "../src/index.js";
import { Backstage, claimsOf, type Pass } from "./backstage.js";
import { LevelMeter } from "./level.js";

const STATES: Record<ConnectionState, string> = {
  connecting: "Connecting…",
  connected: "Connected",
  reconnecting: "Reconnecting…",
  ended: "Not connected",
};

const ENDINGS: Record<string, string> = {
  bad_token: "This link is not valid for this cluster.",
  token_expired: "This link has expired.",
  no_such_room: "This room does not exist.",
  room_ended: "The room has ended.",
  replaced: "Somebody joined under the same name, in your place.",
  removed: "You were removed from the room.",
  unsupported_browser: "This network blocks WebRTC, and this browser has no other way to carry audio.",
};

const invitation = new URLSearchParams(location.hash.slice(1)).get("token") ?? "";
const claims = claimsOf(invitation);
const backstage = await Backstage.find(invitation);
const heard = new LevelMeter();
const spoken = new LevelMeter();
const nameInput = element<HTMLInputElement>("name");

let listener: Listener | undefined;
let mic: { speaker: Speaker; stream: MediaStream; wasOnAir: boolean; release(): Promise<unknown> } | undefined;
let busy = false;

function element<T extends HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

/** Leaves unchanged text alone, which a screen reader would otherwise read out again. */
function show(id: string, text: string): void {
  if (element(id).textContent !== text) element(id).textContent = text;
}

function render(): void {
  const client = mic?.speaker ?? listener;
  const status = client?.status;
  const onAir = status?.onAir === true;
  const state = client?.state ?? "ended";
  document.body.classList.toggle("on-air", onAir);
  show("speaker", describeFloor(status, onAir));
  show("listen", listener ? "Stop listening" : "Listen");
  show("speak", mic ? "Leave the floor" : "Take the floor");
  show("state", STATES[state]);
  element("state").dataset.state = state;
  show("path", status ? `${client?.transport === "webrtc" ? "WebRTC" : "WebSocket"} to ${status.server}` : "–");
  show("standby", listener?.status ? (listener.status.standby ? "Ready" : "None") : "–");
  element("latency-row").hidden = element("standby-row").hidden = mic !== undefined && !listener;
  nameInput.readOnly = client !== undefined;
  if (listener) listener.audio.muted = onAir; // or speakers would hear their own echo
}

function describeFloor(status: Status | undefined, onAir: boolean): string {
  if (onAir) return "You are on air";
  if (mic) return "Waiting for the floor…";
  if (!status) return listener ? "…" : "Press Listen";
  return status.speaker || "Nobody";
}

function onState(state: ConnectionState, cause: RelayError | undefined, stop: () => void): void {
  if (state === "ended" && cause) {
    show("problem", ENDINGS[cause.reason] ?? `The connection ended: ${cause.message}.`);
    stop();
  }
  render();
}

function enter(): Promise<Pass> {
  nameInput.value = nameInput.value.trim() || `Guest ${Math.floor(1000 + 9000 * Math.random())}`;
  return backstage.enter(nameInput.value);
}

async function listen(): Promise<void> {
  listener = new Listener({
    ...(await enter()),
    onState: (state, cause) => onState(state, cause, stopListening),
    onStatus: render,
    onStream: (stream) => heard.watch(stream),
  });
}

function stopListening(): void {
  listener?.close();
  listener = undefined;
  heard.watch(undefined);
}

async function speak(): Promise<void> {
  const pass = await enter();
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true }).catch(() => {
    throw new Error("The microphone is not available. Allow it for this page, and try again.");
  });
  const speaker = new Speaker(stream, {
    ...pass,
    onState: (state, cause) => onState(state, cause, stopSpeaking),
    onStatus: onSpeakerStatus,
  });
  const mine = { speaker, stream, wasOnAir: false, release: async (): Promise<unknown> => undefined };
  mic = mine;
  spoken.watch(stream);
  render();
  mine.release = await backstage.takeFloor(pass).catch((error) => {
    stopSpeaking();
    throw error;
  });
}

/** Closes the microphone when somebody else takes the floor. */
function onSpeakerStatus(status: Status): void {
  if (mic?.wasOnAir && !status.onAir && status.speaker !== status.participant) stopSpeaking();
  if (mic) mic.wasOnAir ||= status.onAir;
  render();
}

function stopSpeaking(): void {
  mic?.speaker.close();
  for (const track of mic?.stream.getTracks() ?? []) track.stop();
  mic?.release().catch(() => {}); // the floor may have moved on already
  mic = undefined;
  spoken.watch(undefined);
}

/** Buttons stay enabled while they work, so that they keep the keyboard's focus. */
function onPress(id: string, action: () => void | Promise<void>): void {
  element(id).onclick = async () => {
    if (busy) return;
    busy = true;
    show("problem", "");
    try {
      await action();
    } catch (error) {
      show("problem", error instanceof Error ? error.message : String(error));
    }
    busy = false;
    render();
  };
}

onPress("listen", () => (listener ? stopListening() : listen()));
onPress("speak", () => (mic ? stopSpeaking() : speak()));
nameInput.onkeydown = ({ key, isComposing }) => {
  if (key === "Enter" && !isComposing && !listener) element("listen").click();
};
addEventListener("pagehide", stopSpeaking);
addEventListener("hashchange", () => location.reload());

setInterval(() => {
  const level = (mic ? spoken : heard).level();
  element("level-bar").style.transform = `scaleX(${level})`;
  element("level").ariaValueNow = String(Math.round(100 * level));
}, 50);
setInterval(async () => {
  const latencyMs = await listener?.latencyMs();
  show("latency", latencyMs === undefined ? "–" : `${Math.round(latencyMs)} ms`);
}, 1000);

element("name-field").hidden = !backstage.exists;
element("speak").hidden = claims?.role !== "speaker";
if (claims) {
  show("room", claims.room);
  document.title = `${claims.room} · Stagecast`;
} else {
  for (const id of ["stage", "name-field", "buttons", "details"]) element(id).hidden = true;
  show("problem", "This link has no token. Use the one that ./stagecast up prints, or add #token=… to it.");
}
