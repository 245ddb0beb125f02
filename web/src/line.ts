import type { SendResult } from "./outbox.js";
import { RelayError } from "./relay-error.js";
import type { Manifest, MessageText } from "./room-message.js";
import { ServerClock } from "./server-clock.js";
import type { SignalsAnswer } from "./signaller.js";
import { sleep } from "./sleep.js";

/** The server speaks every second. */
const SILENT_MS = 2500;

/** A standby speaks every three. */
const STANDBY_SILENT_MS = 7500;

/** A server answers at once only once a second. */
const HURRY_EVERY_MS = 1100;

/** What such an answer may take beyond the usual round trip. */
const ANSWER_MARGIN_MS = 150;

/** A WebRTC listener dates no audio by the server's clock, so it asks only often enough to be seen to live. */
const PLAYER_ASKS_EVERY = 3;

/** What the server says about a session. */
export interface Status {
  server: string;
  room: string;
  participant: string;
  /** Who holds the floor, or empty. The holder keeps it through a cue. */
  speaker: string;
  /** The number of the floor's present grant, which rises with each change. It is 0 during a hand-off. */
  grant: number;
  /**
   * During a hand-off: the grant that is to come, and its holder, who is empty if the floor is being freed.
   * If the hand-off was cued, `inMs` is the time left until the floor changes.
   */
  handOff?: { grant: number; speaker: string; inMs?: number };
  /** The voices, while the floor is a stage's. A listener is then told that the `speaker` is "@stage". */
  stage?: { participant: string; muted: boolean; talking: boolean }[];
  /** For a listener: whether the holder is connected, so that a silence is their own, or is lost. */
  speakerState: "connected" | "lost" | "none" | "unknown";
  /** How old the room's last frame was when it left the server. */
  ageMs: number;
  /** When the server sent this status, on its own clock. */
  sentMs?: number;
  /** For a WebRTC listener: how many packets this server has sent it. */
  packets?: number;
  /** For one too: the RTP timestamp, less its time on the speaker's clock, which is the same at every server. */
  rtpOffset?: number;
  /** For one that takes messages: the timestamp of sound that is captured at `sentMs`, and the base URL of its standby. */
  rtpNow?: number;
  standbyUrl?: string | null;
  /** Whether another server would carry on unasked if this one died. */
  standby: boolean;
  /** Whether to connect again, because the server is being drained or reaches no broker, or to get a standby. */
  move: boolean;
  /** With that: whether to do so at once, since the server asks only a few at a time. */
  paced?: boolean;
  /** Whether this speaker's audio reaches the room. */
  onAir: boolean;
  /** Whether this speaker has the floor, but waits while another connection of the same participant is heard. */
  yielding: boolean;
  /** Whether this speaker's audio has lately arrived so late that listeners may miss it. */
  late: boolean;
  /** For a speaker: whether its audio arrives in time and its server reaches a broker, so that it could go on air. */
  ready?: boolean;
  /** For a speaker: the only grant under which its server lets it be heard, or 0 if it is not bound to one yet. */
  boundTo?: number;
  /** For a speaker: the machine that its server is on. */
  machine?: string;
  /** The URLs of a few servers on other machines. */
  otherMachines?: string[];
}

/** The last grant that a server has heard of, whether or not its hand-off is done. */
export function newestGrant(status: Status): number {
  return status.handOff?.grant ?? status.grant;
}

/** What a server says of a room's messages, reactions and hands, to a client that has asked. */
export type News =
  | MessageText
  | Manifest
  | { type: "listeners"; count: number }
  | { type: "reactions"; totals: Record<string, number> }
  | (SignalsAnswer & { type: "signals" })
  | { type: "sent"; grant: number; number: number; result: SendResult };

type Message =
  | News
  | (Status & { type: "status"; asked: string; heardMs: number; sentMs: number; slackMs?: number })
  | { type: "receipt"; receipt: string }
  | { type: "answer"; sdp: string; session: string }
  | { type: "standby"; url: string; ticket: string }
  | { type: "yield" | "beacon" | "survey" }
  | { type: "end"; reason: string; retryMs: number; elsewhere: string | null };

/** A socket's first text, or what makes that once the socket is open. */
export type Greeting = string | (() => Promise<string>);

export interface LineEvents {
  onOpen?(): void;
  /** The server has taken the offer that came with the token. */
  onAnswer?(sdp: string, session: string): void;
  onStatus(status: Status): void;
  onReceipt(receipt: string): void;
  onAudio?(message: ArrayBuffer): void;
  /** The server names its standby, or renews the ticket for that. */
  onStandby?(url: string, ticket: string): void;
  /** The server is too full, and asks the listener to move to its standby. */
  onYield?(): void;
  /** The server asks what the listener has got lately. */
  onSurvey?(): void;
  /** Called only once the server's clock is known. Any `type` may come. */
  onNews?(news: News): void;
  /** A status has come. What is ordered now reaches the server before it ends the listener's earlier seat. */
  onAnswering?(): void;
  onEnded(error: RelayError): void;
}

/** A WebSocket to one server. It brings the session's status and the server's clock, and may carry the audio too. */
export class Line {
  readonly clock = new ServerClock();
  /** When audio last came, or a beacon in its place. */
  heardMs = 0;
  hasEnded = false;
  readonly #socket: WebSocket;
  readonly #events: LineEvents;
  #patienceMs: number;
  #messages = 0;
  #owesGreeting: boolean;
  #holdsAnswer = false;
  #statuses = 0;
  #asksEvery = 1;
  #hurriedMs = -Infinity;
  /** How much longer an answer may take if all the server's browsers ask at once. */
  #slackMs = 0;
  /** Most of a listener's statuses leave these out. */
  #otherMachines: string[] | undefined;
  #undated: News[] = [];
  #watchdog: ReturnType<typeof setTimeout> | undefined;

  constructor(url: URL, greeting: Greeting, events: LineEvents, standsBy = false) {
    this.#events = events;
    this.#owesGreeting = typeof greeting !== "string";
    this.#patienceMs = standsBy ? STANDBY_SILENT_MS : SILENT_MS;
    this.#socket = new WebSocket(url.href.replace(/^http/, "ws"));
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => {
      events.onOpen?.();
      if (typeof greeting === "string") return this.#greet(greeting);
      greeting().then(
        (text) => this.#socket.readyState === WebSocket.OPEN && this.#greet(text),
        (error) => this.#end(error instanceof RelayError ? error : new RelayError("unreachable")),
      );
    };
    this.#socket.onmessage = ({ data }) => this.#onMessage(data);
    this.#socket.onclose = () => this.#end(new RelayError("connection_lost"));
    this.clock.onForgotten = () => {
      if (!this.#isGreeted) return;
      this.#ask();
      this.#hurry();
    };
    // The first answer also waits for TLS and for the join to be committed.
    this.#watch(2 * SILENT_MS);
  }

  /** Drops the message if earlier ones are still waiting: it would arrive too late. */
  send(message: Uint8Array<ArrayBuffer>): void {
    if (this.#socket.readyState === WebSocket.OPEN && this.#socket.bufferedAmount < 4096) this.#socket.send(message);
  }

  /** Asks the server for a sign of life, and says whether one came in time. If it has ended, its standby gets that time. */
  async answers(): Promise<boolean> {
    const before = this.#messages;
    await sleep(Math.max(0, this.#hurriedMs + HURRY_EVERY_MS - performance.now()));
    if (this.#messages === before) {
      if (this.#isGreeted) this.#hurry();
      await sleep(this.clock.rttMs + this.#slackMs + ANSWER_MARGIN_MS);
    }
    return this.#messages > before;
  }

  /** docs/protocol-web.md says what each order does. */
  order(
    what:
      | "take"
      | "cover"
      | "beacons"
      | "leave"
      | `grant ${number}`
      | `show ${string}`
      | `quality ${string}`
      | `${"stuck" | "resend" | "message" | "signals"} ${string}`,
  ): void {
    if (this.#isGreeted) this.#socket.send(`!${what}`);
  }

  /** Answers no status until then, since the first answer ends the listener's earlier seat in the cell. */
  holdAnswerUntil(moment: Promise<void>): void {
    this.#holdsAnswer = true;
    void moment.then(() => {
      this.#holdsAnswer = false;
      if (this.#messages === 0 || this.#socket.readyState !== WebSocket.OPEN) return;
      this.#events.onAnswering?.();
      this.#ask();
    });
  }

  /** Makes a standby the listener's server. */
  takeSeat(): void {
    this.#socket.send("!take");
    this.#patienceMs = SILENT_MS;
    this.#watch(SILENT_MS);
  }

  /** Leaves it open, but nothing more is read or reported. */
  ignore(): void {
    clearTimeout(this.#watchdog);
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
  }

  close(): void {
    this.ignore();
    this.#socket.close();
  }

  /** Whether it is open and has sent its first text, which the server takes for the credential. */
  get #isGreeted(): boolean {
    return this.#socket.readyState === WebSocket.OPEN && !this.#owesGreeting;
  }

  #greet(text: string): void {
    this.#owesGreeting = false;
    this.#socket.send(text);
    this.#ask();
  }

  #onMessage(data: string | ArrayBuffer): void {
    this.#messages++;
    if (typeof data !== "string") {
      this.heardMs = performance.now();
      this.#events.onAudio?.(data);
      return;
    }
    const message: Message = JSON.parse(data);
    if (message.type === "end") {
      this.#end(new RelayError(message.reason, message.retryMs, message.elsewhere ?? undefined));
    } else if (message.type === "answer") {
      this.#asksEvery = PLAYER_ASKS_EVERY;
      this.#events.onAnswer?.(message.sdp, message.session);
    } else if (message.type === "receipt") {
      this.#events.onReceipt(message.receipt);
    } else if (message.type === "standby") {
      this.#events.onStandby?.(message.url, message.ticket);
    } else if (message.type === "beacon") {
      this.heardMs = performance.now();
    } else if (message.type === "survey") {
      this.#events.onSurvey?.();
    } else if (message.type === "yield") {
      this.#events.onYield?.();
    } else if (message.type === "status") {
      this.clock.onAnswer(Number(message.asked), message.heardMs, message.sentMs);
      this.#slackMs = message.slackMs ?? 0;
      if (!this.#holdsAnswer) this.#events.onAnswering?.();
      // Asking in reply, rather than on a timer, goes on working in a background tab.
      if (this.#statuses++ % this.#asksEvery === 0 && !this.#holdsAnswer) this.#ask();
      this.#watch(this.#patienceMs);
      this.#otherMachines = message.otherMachines ?? this.#otherMachines;
      this.#events.onStatus({ ...message, otherMachines: this.#otherMachines });
      for (const news of this.#undated.splice(0)) this.#onNews(news);
    } else {
      this.#onNews(message as News);
    }
  }

  #onNews(news: News): void {
    if (this.clock.ageMs(0) === Infinity) this.#undated.push(news);
    else if (this.#socket.onmessage) this.#events.onNews?.(news);
  }

  #ask(): void {
    this.#socket.send(String(performance.now()));
  }

  #hurry(): void {
    this.#hurriedMs = performance.now();
    this.#socket.send("!now");
  }

  #watch(patienceMs: number): void {
    clearTimeout(this.#watchdog);
    this.#watchdog = setTimeout(() => this.#end(new RelayError("connection_lost")), patienceMs);
  }

  #end(error: RelayError): void {
    this.hasEnded = true;
    this.close();
    this.#events.onEnded(error);
  }
}
