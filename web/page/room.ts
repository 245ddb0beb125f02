import { type ConnectionState, Listener, type Options, RelayError, type Status } from "../src/index.js";
import { Backstage, type Pass } from "./backstage.js";
import { rememberedName } from "./identity.js";
import { readInvitation } from "./invitation.js";
import { LevelMeter } from "./level.js";
import { describeMove, describeProblem, describeWait, PLAYS_ON } from "./messages.js";
import { Turn } from "./turn.js";

const STATES: Record<ConnectionState, string> = {
  connecting: "Connecting…",
  connected: "Connected",
  reconnecting: "Reconnecting…",
  ended: "Not connected",
};
const MOVE_SHOWN_MS = 15_000;

const heard = new LevelMeter();
const spoken = new LevelMeter();
const nameInput = element<HTMLInputElement>("name");

let backstage: Backstage | undefined;
let listener: Listener | undefined;
let turn: Turn | undefined;
/** The buttons whose press is still at work. */
const busy = new Set<string>();
/** Ends when the visitor goes to another page, from which the browser may bring this one back as it was. */
let visit = new AbortController();
/** Why the last attempt to connect failed. */
let setback: RelayError | undefined;
let hearsAudio = false;
let move = { text: "", untilMs: 0 };

function element<T extends HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

/** Leaves unchanged text alone, which a screen reader would otherwise read out again. */
function show(id: string, text: string): void {
  if (element(id).textContent !== text) element(id).textContent = text;
}

function render(): void {
  const client = turn?.speaker ?? listener;
  const status = client?.status;
  const onAir = status?.onAir === true;
  const state = client?.state ?? (busy.size > 0 ? "connecting" : "ended");
  document.body.classList.toggle("on-air", onAir);
  show("speaker", describeFloor(state, status));
  show("microphone", turn ? "Your microphone is open." : "");
  show("notice", describeNotice(state, status));
  show("listen", listener ? "Stop listening" : "Listen");
  show("speak", turn ? "Leave the floor" : "Take the floor");
  show("state", STATES[state]);
  element("state").dataset.state = state;
  show("identity", status?.participant ?? "");
  element("identity-row").hidden = !status;
  show("path", status ? `${client?.transport === "webrtc" ? "WebRTC" : "WebSocket"} to ${status.server}` : "–");
  show("standby", listener?.status ? (listener.status.standby ? "Ready" : "None") : "–");
  element("latency-row").hidden = element("standby-row").hidden = turn !== undefined && !listener;
  nameInput.readOnly = client !== undefined;
  if (listener) listener.audio.muted = onAir; // or speakers would hear their own echo
}

function describeFloor(state: ConnectionState, status: Status | undefined): string {
  if (state === "ended") return "Press Listen";
  if (!status) return turn ? "You may be on air" : "…";
  if (status.onAir) return "You are on air";
  if (turn) return status.speaker === status.participant ? "You are not on air" : "Waiting for the floor…";
  const name = backstage?.nameOf(status.speaker) || "Nobody";
  return status.speakerState === "lost" ? `${name} (not connected)` : name;
}

function describeNotice(state: ConnectionState, status: Status | undefined): string {
  if (state === "ended") return "";
  if (!status && !turn && listener && hearsAudio) return PLAYS_ON;
  if (!status) return setback ? describeWait(setback) : "";
  if (turn && !status.onAir) {
    return status.speaker === status.participant
      ? "You have the floor, but your audio does not reach the room. Wait: your microphone goes on air as soon as it can."
      : "You go on air as soon as you are given the floor. Press Leave the floor to close your microphone.";
  }
  return performance.now() < move.untilMs ? move.text : "";
}

/** What a listener and a speaker report alike. */
function watch(stop: () => void): Pick<Options, "onState" | "onStatus"> {
  let server: string | undefined;
  return {
    onState(state, cause) {
      setback = state === "ended" ? undefined : cause;
      if (state === "ended" && cause) {
        show("problem", describeProblem(cause));
        stop();
      }
      render();
    },
    onStatus(status) {
      if (server && server !== status.server) {
        move = { text: describeMove(server, status.server), untilMs: performance.now() + MOVE_SHOWN_MS };
      }
      server = status.server;
      render();
    },
  };
}

function enter(through: Backstage): Promise<Pass> {
  nameInput.value = nameInput.value.trim() || `Guest ${Math.floor(1000 + 9000 * Math.random())}`;
  return through.enter(rememberedName(nameInput.value));
}

async function listen(through: Backstage): Promise<void> {
  const pass = await enter(through);
  listener = new Listener({ ...pass, ...watch(stopListening), onStream: (stream) => heard.watch(stream) });
}

function stopListening(): void {
  listener?.close();
  listener = undefined;
  heard.watch(undefined);
}

async function speak(through: Backstage, asked: AbortSignal): Promise<void> {
  const pass = await enter(through);
  if (asked.aborted) return;
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true }).catch(() => {
    throw new RelayError("no_microphone");
  });
  if (asked.aborted) {
    for (const track of stream.getTracks()) track.stop();
    return;
  }
  const onLost = (why: string) => {
    show("problem", why);
    stopSpeaking();
  };
  const own = new Turn(stream, through, pass, { ...watch(stopSpeaking), onLost });
  turn = own;
  spoken.watch(stream);
  render();
  own.takeFloor().catch((error) => turn === own && onLost(describeProblem(error)));
}

function stopSpeaking(): void {
  turn?.close();
  turn = undefined;
  spoken.watch(undefined);
  render();
}

/**
 * Buttons stay enabled while they work, so that they keep the keyboard's focus. Stopping never has to wait, and neither
 * a double click nor a key that is held starts again what it has just stopped.
 */
function onPress(id: string, isOn: () => unknown, start: (asked: AbortSignal) => Promise<void>, stop: () => void) {
  element(id).onkeydown = (event) => {
    if (event.repeat && event.key === "Enter") event.preventDefault();
  };
  element(id).onclick = async ({ detail: clicks }) => {
    show("problem", "");
    if (isOn()) {
      stop();
    } else if (!busy.has(id) && clicks <= 1) {
      busy.add(id);
      render();
      await start(visit.signal).catch((error) => show("problem", describeProblem(error)));
      busy.delete(id);
    }
    render();
  };
}

function open(): void {
  const { token, room, role } = readInvitation(location.hash.slice(1));
  const find = async () => {
    const found = backstage ?? (await Backstage.find(token));
    backstage ??= found;
    element("name-field").hidden = !backstage.exists;
    return backstage;
  };
  show("room", room);
  nameInput.value ||= rememberedName();
  document.title = `${room} · Stagecast`;
  element("speak").hidden = role !== "speaker";
  onPress(
    "listen",
    () => listener,
    () => find().then(listen),
    stopListening,
  );
  onPress(
    "speak",
    () => turn,
    (asked) => find().then((through) => speak(through, asked)),
    stopSpeaking,
  );
  // Now, so that the other servers are known if this one is gone by the first press.
  find().catch((error) => show("problem", describeProblem(error)));
}

nameInput.onkeydown = ({ key, isComposing }) => {
  if (key === "Enter" && !isComposing && !listener) element("listen").click();
};
addEventListener("pagehide", () => {
  visit.abort();
  visit = new AbortController();
  stopSpeaking();
});
addEventListener("hashchange", () => location.reload());

setInterval(() => {
  const level = (turn ? spoken : heard).level();
  element("level-bar").style.transform = `scaleX(${level})`;
  element("level").ariaValueNow = String(Math.round(100 * level));
}, 50);
setInterval(async () => {
  const latencyMs = await listener?.latencyMs();
  show("latency", latencyMs === undefined ? "–" : `${Math.round(latencyMs)} ms`);
  hearsAudio = latencyMs !== undefined;
  render();
}, 1000);

try {
  open();
} catch (error) {
  for (const id of ["stage", "name-field", "buttons", "details"]) element(id).hidden = true;
  show("problem", describeProblem(error));
}
