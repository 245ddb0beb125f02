/** The encodings of docs/protocol.md. */

export const Type = { PROBE: 1, OFFER: 2, HELLO: 3, SEALED: 4, AUDIO: 5, LOCATE: 6, ROUTE: 7, BUSY: 8 } as const;
export const VERSION = 2;
export const EMPTY: Buffer = Buffer.alloc(0);

const REASONS = [
  "BAD_TOKEN",
  "TOKEN_EXPIRED",
  "WRONG_ROLE",
  "NO_SUCH_ROOM",
  "ROOM_ENDED",
  "WRONG_SERVER",
  "OVERLOADED",
  "UNAVAILABLE",
  "DRAINING",
  "REPLACED",
  "REMOVED",
] as const;
export type Reason = (typeof REASONS)[number];

export interface Address {
  host: string;
  port: number;
}

export const nameOf = (address: Address): string => `${address.host}:${address.port}`;

/** A datagram that does not parse or authenticate. It is dropped without an answer. */
export class Malformed extends Error {}

export class Writer {
  private readonly parts: Buffer[] = [];

  raw(value: Buffer): this {
    this.parts.push(value);
    return this;
  }

  u8(value: number): this {
    return this.raw(Buffer.of(value));
  }

  bool(value: boolean): this {
    return this.u8(value ? 1 : 0);
  }

  u64(value: bigint | number): this {
    const bytes = Buffer.alloc(8);
    bytes.writeBigUInt64BE(BigInt(value));
    return this.raw(bytes);
  }

  varint(value: number): this {
    const bytes = [];
    let rest = value;
    for (; rest >= 128; rest = Math.floor(rest / 128)) bytes.push((rest % 128) + 128);
    return this.raw(Buffer.of(...bytes, rest));
  }

  bytes(value: Buffer): this {
    return this.varint(value.length).raw(value);
  }

  text(value: string): this {
    return this.bytes(Buffer.from(value));
  }

  /** What was written, followed by zeros if it is shorter than `atLeast`. */
  done(atLeast = 0): Buffer {
    const length = this.parts.reduce((sum, part) => sum + part.length, 0);
    return Buffer.concat(this.parts, Math.max(length, atLeast));
  }
}

export class Reader {
  at = 0;

  constructor(readonly buffer: Buffer) {}

  get left(): number {
    return this.buffer.length - this.at;
  }

  private take(count: number): number {
    if (count > this.left) throw new Malformed("too short");
    this.at += count;
    return this.at - count;
  }

  raw(count: number): Buffer {
    return this.buffer.subarray(this.take(count), this.at);
  }

  u8(): number {
    return this.buffer.readUInt8(this.take(1));
  }

  u16(): number {
    return this.buffer.readUInt16BE(this.take(2));
  }

  u64(): bigint {
    return this.buffer.readBigUInt64BE(this.take(8));
  }

  bool(): boolean {
    const value = this.u8();
    if (value > 1) throw new Malformed("not a bool");
    return value === 1;
  }

  varint(): number {
    let value = 0;
    for (let index = 0, scale = 1; index < 9; index++, scale *= 128) {
      const byte = this.u8();
      value += (byte % 128) * scale;
      if (byte < 128) return value;
    }
    throw new Malformed("a varint of over 9 bytes");
  }

  bytes(): Buffer {
    return this.raw(this.varint());
  }

  text(): string {
    return this.bytes().toString();
  }

  list<T>(item: () => T): T[] {
    const items = [];
    for (let count = this.varint(); count > 0; count--) items.push(item());
    return items;
  }

  optional<T>(item: () => T): T | undefined {
    return this.bool() ? item() : undefined;
  }

  address(): Address {
    const family = this.u8();
    if (family === 4) return { host: this.raw(4).join("."), port: this.u16() };
    if (family !== 6) throw new Malformed("not an address");
    return { host: Array.from({ length: 8 }, () => this.u16().toString(16)).join(":"), port: this.u16() };
  }

  reason(): Reason {
    const reason = REASONS[this.u8()];
    if (!reason) throw new Malformed("not a reason");
    return reason;
  }
}
