import { MAX_AGE_MS } from "../src/gate.js";
import {
  type ConnectionState,
  Listener,
  Monitor,
  type Options,
  RelayError,
  type Speaker,
  type Status,
} from "../src/index.js";
import { isOnStage } from "../src/monitor.js";
import { Audience } from "./audience.js";
import { Backstage, type Pass } from "./backstage.js";
import { element, show } from "./elements.js";
import { rememberedName } from "./identity.js";
import { readInvitation } from "./invitation.js";
import { LevelMeter } from "./level.js";
import {
  describeProblem,
  describeWait,
  NO_MONITOR,
  OUT_OF_TOUCH,
  PLAYS_ON,
  PROMPTING,
  WANTED_ON_AIR,
} from "./messages.js";
import { RouteNews } from "./route-news.js";
import { Servers } from "./servers.js";
import {
  describeVoices,
  type Headline,
  isMuted,
  isWanted,
  listenersHeadline,
  speakersHeadline,
  speakersNotice,
} from "./stage.js";
import { Toggle } from "./toggle.js";
import { Turn } from "./turn.js";

const STATES: Record<ConnectionState, string> = {
  connecting: "Connecting…",
  connected: "Connected",
  reconnecting: "Reconnecting…",
  ended: "Not connected",
};

/** The statuses that show a refusal to hold no longer. */
const OUTDATED_BY: Record<string, (status: Status) => boolean> = {
  stage_on_air: (status) => !status.stage || isOnStage(status),
  unreachable: () => true,
};

const REVIEW_EVERY_MS = 3000;

const heard = new LevelMeter();
const spoken = new LevelMeter();
const nameInput = element<HTMLInputElement>("name");

let invitation = "";
let backstage: Backstage | undefined;
let listener: Listener | undefined;
let turn: Turn | undefined;
let monitor: Monitor | undefined;
/** Whether the last status had the visitor on the stage. */
let isVoice = false;
/** Who is talking in what the listener plays. Until it has said, the statuses do, once a second. */
let talking: string[] | undefined;
/** The last that was given to a visitor who may speak. */
let speakersPass: Pass | undefined;
/** Ends when the visitor goes to another page, from which the browser may bring this one back as it was. */
let visit = new AbortController();
/** Why the last attempt to connect failed. */
let setback: RelayError | undefined;
let isPrompting = false;
/** The reason of the problem that is shown, if it is the relay's. */
let refusal = "";
let hasRoomEnded = false;
/** From capture to play, as last measured. */
let latencyMs: number | undefined;
/** Until then, what the listener plays may be the visitor's own voice. */
let echoUntilMs = 0;
/** From a press of Stop listening until the next of Listen. Not even the other voices of a stage are played then. */
let wantsSilence = false;
let outdatesProblem: ((status: Status) => boolean) | undefined;
const news = { listen: new RouteNews(true), speak: new RouteNews(false) };

const audience = new Audience(() => listener, render);

const presses = { onPress: clearProblem, onChange: render, onProblem: showProblem };
const listening = new Toggle(
  element("listen"),
  { labels: ["Listen", "Stop listening"], isOn: () => listener !== undefined, start: listen, stop: stopListening },
  presses,
);
const speaking = new Toggle(
  element("speak"),
  { labels: ["Take the floor", "Leave the floor"], isOn: () => turn !== undefined, start: speak, stop: stopSpeaking },
  presses,
);

function showProblem(error: unknown, isOutdatedBy?: typeof outdatesProblem): void {
  refusal = error instanceof RelayError ? error.reason : "";
  outdatesProblem = isOutdatedBy ?? OUTDATED_BY[refusal];
  hasRoomEnded ||= refusal === "room_ended";
  show("problem", describeProblem(error));
}

function clearProblem(): void {
  refusal = "";
  show("problem", "");
}

/** No status comes to a page that is not connected, so it asks whether a server is back. */
async function reviewUnreachable(): Promise<void> {
  const isBack = refusal === "unreachable" && (await new Servers().find().catch(() => false));
  if (isBack && refusal === "unreachable") clearProblem();
  setTimeout(reviewUnreachable, REVIEW_EVERY_MS);
}

function render(): void {
  const client = turn?.speaker ?? listener;
  const status = (turn ?? listener)?.status;
  const onAir = status?.onAir === true;
  const state = stateOf(client);
  const { name, words } = headline(state, status);
  if (status && outdatesProblem?.(status)) clearProblem();
  document.body.classList.toggle("on-air", onAir && !isMuted(status));
  show("holder", name ? (backstage?.nameOf(name) ?? name) : "");
  show("doing", words);
  show("microphone", turn ? "Your microphone is open." : "");
  show("notice", notice(state, status));
  show("listen", listening.label);
  show("speak", speaking.label);
  show("state", STATES[state]);
  element("state").dataset.state = state;
  show("identity", status?.participant ?? "");
  element("identity-row").hidden = !status;
  show("path", status ? `${client?.transport === "webrtc" ? "WebRTC" : "WebSocket"} to ${status.server}` : "–");
  show("standby", status ? (status.standby ? "Ready" : "None") : "–");
  element("latency-row").hidden = turn !== undefined && !listener;
  if (hasRoomEnded && !client) element("buttons").hidden = element("name-field").hidden = true;
  audience.render(turn !== undefined);
  nameInput.readOnly = client !== undefined;
  show(
    "voices",
    describeVoices(listener?.status ?? status, (voice) => backstage?.nameOf(voice) ?? voice, talking),
  );
  if (status || !client) tendMonitor(status);
  if (monitor) monitor.audio.muted = wantsSilence || !isVoice;
  // Speakers would hear their own echo, but a listener leaves a voice of the stage out by itself.
  const hasEcho = onAir || performance.now() < echoUntilMs;
  if (listener) listener.audio.muted = hasEcho && !(listener.takesVoices && (isVoice || listener.status?.stage));
}

/**
 * A voice of the stage hears the others, even if it has not pressed Listen. Its monitor connects before it is on the stage,
 * since the token may have expired by then.
 */
function tendMonitor(status: Status | undefined): void {
  const wasVoice = isVoice;
  isVoice = status !== undefined && isOnStage(status);
  if (!status || listener || (isVoice && !wasVoice && monitor?.state === "ended")) {
    monitor?.close();
    monitor = undefined;
  }
  if (status && speakersPass && !listener) monitor ??= new Monitor(speakersPass);
}

/** A client that its standby carries counts as connected, though no server is in touch to confirm that. */
function stateOf(client: Listener | Speaker | undefined): ConnectionState {
  if (!client) return listening.isStarting || speaking.isStarting ? "connecting" : "ended";
  if (client === listener && listener.playsOut) return "connected";
  return client.state === "connected" && !client.status ? "reconnecting" : client.state;
}

function headline(state: ConnectionState, status: Status | undefined): Headline {
  if (state === "ended" && hasRoomEnded) return { words: "The show is over" };
  if (state === "ended") return { words: refusal === "removed" ? "Not in the room" : "Press Listen" };
  if (!status) return { words: turn ? "You may be on air" : "…" };
  return turn ? speakersHeadline(status) : listenersHeadline(status);
}

function notice(state: ConnectionState, status: Status | undefined): string {
  if (isPrompting) return PROMPTING;
  if (state === "ended" || listener?.playsOut) return "";
  if (isVoice && !wantsSilence && monitor?.state === "ended" && !listener) return NO_MONITOR;
  if (status && turn) return status.onAir ? news.speak.text : speakersNotice(status);
  if (status && speakersPass && isWanted(status) && !speaking.isStarting) return WANTED_ON_AIR;
  if (status) return news.listen.text;
  if (!turn && latencyMs !== undefined) return PLAYS_ON;
  if (setback) return describeWait(setback);
  return state === "reconnecting" ? OUT_OF_TOUCH : "";
}

/** What a listener and a speaker report alike. */
function watch(
  toggle: Toggle,
  route: RouteNews,
  client: () => Listener | Speaker | undefined,
): Pick<Options, "onState" | "onStatus"> {
  return {
    onState(state, cause) {
      setback = state === "ended" ? undefined : cause;
      if (cause) route.onTrouble(cause);
      if (state === "ended" && cause) {
        showProblem(cause);
        toggle.interrupt();
      }
      render();
    },
    onStatus() {
      const { status, udpBlocked = false, transport } = client() ?? {};
      if (status) route.onStatus(status, udpBlocked, transport);
      render();
    },
  };
}

async function findBackstage(): Promise<Backstage> {
  const found = backstage ?? (await Backstage.find(invitation));
  backstage ??= found;
  element("name-field").hidden = !backstage.exists;
  return backstage;
}

async function enter(through: Backstage): Promise<Pass> {
  nameInput.value = nameInput.value.trim() || `Guest ${Math.floor(1000 + 9000 * Math.random())}`;
  const pass = await through.enter(rememberedName(nameInput.value));
  if (!element("speak").hidden) speakersPass = pass;
  return pass;
}

async function listen(): Promise<void> {
  const pass = await enter(await findBackstage());
  wantsSilence = false;
  news.listen = new RouteNews(true);
  const events = watch(listening, news.listen, () => listener);
  const onTalking = (participants: string[]) => {
    talking = participants;
    render();
  };
  listener = new Listener({
    ...pass,
    ...events,
    ...audience.begin(),
    onTalking,
    onStream: (stream) => heard.watch(stream),
  });
}

function stopListening(): void {
  wantsSilence = listener?.state !== "ended";
  listener?.close();
  listener = undefined;
  talking = undefined;
  latencyMs = undefined;
  heard.watch(undefined);
}

async function openMicrophone(): Promise<MediaStream> {
  isPrompting = true;
  try {
    return await navigator.mediaDevices.getUserMedia({ audio: true });
  } catch {
    throw new RelayError("no_microphone");
  } finally {
    isPrompting = false;
  }
}

async function speak(): Promise<void> {
  const asked = visit.signal;
  const through = await findBackstage();
  const pass = await enter(through);
  if (asked.aborted) return;
  const stream = await openMicrophone();
  if (asked.aborted) {
    for (const track of stream.getTracks()) track.stop();
    return;
  }
  const onLost = (why: unknown, isOutdatedBy?: typeof outdatesProblem) => {
    showProblem(why, isOutdatedBy);
    speaking.interrupt();
  };
  news.speak = new RouteNews(false);
  const own = new Turn(stream, through, pass, { ...watch(speaking, news.speak, () => turn?.speaker), onLost });
  turn = own;
  spoken.watch(stream);
  own.takeFloor().catch((error) => turn === own && onLost(error));
}

function stopSpeaking(): void {
  if (turn?.speaker.status?.onAir) echoUntilMs = performance.now() + Math.max(latencyMs ?? 0, MAX_AGE_MS);
  turn?.close();
  turn = undefined;
  spoken.watch(undefined);
}

function open(): void {
  const { token, room, role } = readInvitation(location.hash.slice(1));
  invitation = token;
  show("room", room);
  nameInput.value ||= rememberedName();
  document.title = `${room} · Stagecast`;
  element("speak").hidden = role !== "speaker";
  // Now, so that the other servers are known if this one is gone by the first press.
  findBackstage().catch(showProblem);
}

nameInput.onkeydown = ({ key, isComposing }) => {
  if (key === "Enter" && !isComposing && !listener) element("listen").click();
};
addEventListener("pagehide", () => {
  visit.abort();
  visit = new AbortController();
  stopSpeaking();
  render();
});
addEventListener("hashchange", () => location.reload());

setInterval(() => {
  const level = (turn ? spoken : heard).level();
  element("level-bar").style.transform = `scaleX(${level})`;
  element("level").ariaValueNow = String(Math.round(100 * level));
}, 50);
// A status grows stale with no event to say so.
setInterval(render, 250);
void reviewUnreachable();
setInterval(async () => {
  latencyMs = await listener?.latencyMs();
  show("latency", latencyMs === undefined ? "–" : `${Math.round(latencyMs)} ms`);
}, 1000);

try {
  open();
} catch (error) {
  for (const id of ["stage", "name-field", "buttons", "details"]) element(id).hidden = true;
  showProblem(error);
}
