/** Finding a server: docs/protocol-door.md. */
import { randomInt } from "node:crypto";
import { randomU64 } from "./crypto.js";
import type { Network } from "./network.js";
import { type Address, Malformed, type Reader, type Reason, Type, VERSION, Writer } from "./wire.js";

export const Purpose = { JOIN: 0, RESUME: 1, SPEAK: 2 } as const;
const Step = { FIRST: 0, AGAIN: 1, REFERRED: 2 } as const;
const ROUNDS = 5;

export interface Relay {
  doors: Address[];
  key: Buffer;
}

export function parseRelay(url: string): Relay {
  const [, hosts, key] = /^stagecast:\/\/(?:[\w-]+@)?([^/]+)\/([\w-]{43})$/.exec(url.trim()) ?? [];
  if (!hosts || !key) throw new Error(`not a relay URL: ${url}`);
  const doors = hosts.split(",").map((door) => {
    const colon = door.lastIndexOf(":");
    return { host: door.slice(0, colon), port: Number(door.slice(colon + 1)) };
  });
  return { doors, key: Buffer.from(key, "base64url") };
}

export interface Question {
  purpose: number;
  room: string;
  cell: string;
}

export type Route =
  | {
      kind: "seats";
      cell: string;
      servers: Address[];
      reason?: Reason;
      referrals: { cell: string; doors: Address[] }[];
    }
  | { kind: "brokers"; brokers: (Address | undefined)[] }
  | { kind: "unknown"; reason: Reason };

export function writeLocate(nonce: bigint, question: Question, step: number): Buffer {
  const head = new Writer().u8(Type.LOCATE).u64(nonce).u8(VERSION).u8(question.purpose).u8(step);
  return head.text(question.room.normalize("NFC")).text(question.cell).done(400);
}

export function readRoute(reader: Reader): Route {
  if (reader.u8() !== VERSION) throw new Malformed("another version");
  const addresses = () => reader.list(() => reader.address());
  const broker = () => reader.optional(() => reader.address());
  switch (reader.u8()) {
    case 1: {
      const cell = reader.text();
      const servers = addresses();
      const refusal = servers.length === 0 ? { reason: reader.reason() } : {};
      const referrals = reader.list(() => ({ cell: reader.text(), doors: addresses() }));
      return { kind: "seats", cell, servers, ...refusal, referrals };
    }
    case 2:
      return { kind: "brokers", brokers: [broker(), broker()] };
    case 3:
      return { kind: "unknown", reason: reader.reason() };
    default:
      throw new Malformed("not a route");
  }
}

/** A plainer search than the SDK's: it tries one cell at a time. */
export class Locator {
  private next: number;
  private step: number = Step.FIRST;

  constructor(
    private readonly network: Network,
    private readonly doors: Address[],
  ) {
    this.next = randomInt(doors.length);
  }

  async brokers(room: string): Promise<(Address | undefined)[]> {
    const route = await this.askDoors({ purpose: Purpose.SPEAK, room, cell: "" });
    return route?.kind === "brokers" ? route.brokers : [];
  }

  /** The servers of the best cell that has a seat, or none. */
  async servers(question: Question): Promise<Address[]> {
    const first = await this.askDoors(question);
    if (first?.kind !== "seats") return [];
    for (const { cell, doors } of first.referrals) {
      const route = cell === first.cell ? first : await this.ask(doors, question, Step.REFERRED, 150);
      if (route?.kind === "seats" && route.servers.length > 0) return route.servers;
    }
    return first.servers;
  }

  private async askDoors(question: Question): Promise<Route | undefined> {
    const step = this.step;
    this.step = Step.AGAIN;
    for (let round = 0; round < ROUNDS; round++) {
      const doors = [...this.doors, ...this.doors].slice(this.next, this.next + Math.min(round + 1, 3));
      this.next = (this.next + doors.length) % this.doors.length;
      const route = await this.ask(doors, question, step, 80 * 1.5 ** round);
      if (route) return route;
    }
    return undefined;
  }

  /** The first answer of a door that knows the room. */
  private ask(doors: Address[], question: Question, step: number, waitMs: number): Promise<Route | undefined> {
    const nonce = randomU64();
    return new Promise<Route | undefined>((resolve) => {
      setTimeout(resolve, waitMs, undefined);
      this.network.expect(nonce, (type, datagram) => {
        const route = type === Type.ROUTE ? readRoute(datagram) : undefined;
        if (route && route.kind !== "unknown") resolve(route);
      });
      for (const door of doors) this.network.send(door, writeLocate(nonce, question, step));
    }).finally(() => this.network.forget(nonce));
  }
}
