import type { Line } from "./line.js";
import { MESSAGE_LIFE_MS, toBase64 } from "./room-message.js";

const MAX_TOPIC_BYTES = 64;
const MAX_DATA_BYTES = 1024;
const MAX_RETAINED = 16;
const MAX_RETAINED_BYTES = 4096;
const OLDEST_CAPTURE_MS = 3_600_000;

/** The relay's limit for a room's speakers. */
const RATE = { bytesPerMs: 2, headBytes: 64, burstMs: 4000 };

/** What became of a speaker's message. One that is `unconfirmed` may or may not have reached the room. */
export type SendResult =
  "accepted" | "no_floor" | "too_fast" | "too_large" | "bad_topic" | "bad_time" | "unsupported" | "unconfirmed";

export interface SendOptions {
  /** Listeners get it as they play the sound that was captured at this reading of `performance.now()`. */
  captureMs?: number;
  /** Later listeners get it too, until the topic's next value or the end of this grant. With no data, it clears the topic. */
  retain?: boolean;
}

type Carrier = Pick<Line, "order" | "clock">;

interface Entry extends SendOptions {
  number: number;
  topic: string;
  data: Uint8Array;
  /** Each line that it has gone by, with the answer if one has come. */
  answers: Map<Carrier, SendResult | undefined>;
  /** Undefined once the application has been told. */
  tell: ((result: SendResult) => void) | undefined;
}

/**
 * Numbers a speaker's messages under one grant, and sends each by all of its ways, so that none is lost with a server. What can
 * be refused here is refused before it has a number, since listeners take a number that never comes for a lost message.
 */
export class Outbox {
  /** Those that wait for an answer, and the retained ones, which a new server must be able to give to a new broker. */
  #entries: Entry[] = [];
  /** The highest that may have reached the room. */
  #usedNumber = 0;
  #spentUntilMs = -Infinity;

  constructor(
    readonly grant: number,
    private readonly lines: () => Carrier[],
  ) {}

  send(topic: string, content: string | Uint8Array, { captureMs, retain }: SendOptions): Promise<SendResult> {
    const data = typeof content === "string" ? new TextEncoder().encode(content) : Uint8Array.from(content);
    const refusal = flawOf(topic, data, captureMs) ?? this.#spend(topic, data, retain);
    if (refusal) return Promise.resolve(refusal);
    const number = Math.max(this.#usedNumber, this.#entries.at(-1)?.number ?? 0) + 1;
    return new Promise((resolve) => {
      const waitMs = Math.max(0, (captureMs ?? 0) - performance.now()) + MESSAGE_LIFE_MS;
      const timer = setTimeout(() => this.#settle(entry, "unconfirmed"), waitMs);
      const tell = (result: SendResult) => {
        clearTimeout(timer);
        resolve(result);
      };
      const entry: Entry = { number, topic, data, captureMs, retain, answers: new Map(), tell };
      this.#entries.push(entry);
      this.flush();
    });
  }

  /** Gives each line what it has not had. */
  flush(): void {
    const lines = this.lines();
    for (const { number, topic, data, captureMs, retain, answers, tell } of this.#entries) {
      for (const former of tell ? [] : answers.keys()) if (!lines.includes(former)) answers.delete(former);
      for (const line of lines.filter((each) => !answers.has(each) && each.clock.toServerMs(performance.now()) > 0)) {
        answers.set(line, undefined);
        const onServerMs = captureMs === undefined ? undefined : line.clock.toServerMs(captureMs);
        const message = { grant: this.grant, number, topic, data: toBase64(data), captureMs: onServerMs, retain };
        line.order(`message ${JSON.stringify(message)}`);
      }
    }
  }

  onAnswer(line: Carrier, number: number, result: SendResult): void {
    const entry = this.#entries.find((each) => each.number === number);
    if (!entry) return;
    const answers = [...entry.answers.set(line, result).values()];
    if (result === "accepted" || answers.every((each) => each && each !== "unconfirmed")) this.#settle(entry, result);
  }

  close(): void {
    for (const entry of [...this.#entries]) this.#settle(entry, "unconfirmed");
  }

  #settle(entry: Entry, result: SendResult): void {
    if (!entry.tell) return;
    entry.tell(result);
    entry.tell = undefined;
    const mayHaveArrived = result === "accepted" || result === "unconfirmed";
    if (mayHaveArrived) this.#usedNumber = Math.max(this.#usedNumber, entry.number);
    const replaces = mayHaveArrived && entry.retain;
    this.#entries = this.#entries.filter((each) =>
      each === entry
        ? replaces && entry.data.length > 0
        : each.tell || !replaces || each.topic !== entry.topic || each.number > entry.number,
    );
  }

  #spend(topic: string, data: Uint8Array, retain = false): SendResult | undefined {
    if (retain) {
      const all = [...this.#entries.filter((each) => each.retain), { topic, data }];
      const kept = [...new Map(all.map((each) => [each.topic, each])).values()].filter((each) => each.data.length > 0);
      const bytes = kept.reduce((sum, each) => sum + bytesOf(each.topic) + each.data.length, 0);
      if (kept.length > MAX_RETAINED || bytes > MAX_RETAINED_BYTES) return "too_large";
    }
    const nowMs = performance.now();
    const costMs = (RATE.headBytes + bytesOf(topic) + data.length) / RATE.bytesPerMs;
    const untilMs = Math.max(this.#spentUntilMs, nowMs) + costMs;
    if (untilMs > nowMs + RATE.burstMs) return "too_fast";
    this.#spentUntilMs = untilMs;
    return undefined;
  }
}

function flawOf(topic: string, data: Uint8Array, captureMs = performance.now()): SendResult | undefined {
  if (data.length > MAX_DATA_BYTES) return "too_large";
  if (!topic || bytesOf(topic) > MAX_TOPIC_BYTES || /^stagecast\.|\p{Cs}/u.test(topic)) return "bad_topic";
  const aheadMs = captureMs - performance.now();
  return aheadMs <= MESSAGE_LIFE_MS && aheadMs >= -OLDEST_CAPTURE_MS ? undefined : "bad_time";
}

function bytesOf(text: string): number {
  return new TextEncoder().encode(text).length;
}
