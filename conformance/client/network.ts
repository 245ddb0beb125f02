import { createSocket } from "node:dgram";
import { type Address, Malformed, Reader, Type } from "./wire.js";

export type Handler = (type: number, datagram: Reader) => void;

/** One client's IPv4 socket. It hands each datagram to whoever expects its `u64`, or for audio the low byte of that. */
export class Network {
  malformed = 0;
  sendErrors = 0;
  private closed = false;
  private readonly socket = createSocket("udp4");
  private readonly handlers = new Map<bigint, Handler>();

  constructor() {
    this.socket.on("error", () => this.sendErrors++);
    this.socket.on("message", (bytes) => {
      if (bytes[0] === Type.AUDIO) {
        for (const [id, handler] of [...this.handlers]) {
          if (Number(id & 0xffn) === bytes[1])
            this.parse(bytes, (datagram) => handler(datagram.raw(2).readUInt8(), datagram));
        }
      } else {
        this.parse(bytes, (datagram) => {
          const type = datagram.u8();
          this.handlers.get(datagram.u64())?.(type, datagram);
        });
      }
    });
  }

  private parse(bytes: Buffer, read: (datagram: Reader) => void): void {
    try {
      read(new Reader(bytes));
    } catch (error) {
      if (!(error instanceof Malformed)) throw error;
      this.malformed++;
    }
  }

  expect(id: bigint, handler: Handler): void {
    this.handlers.set(id, handler);
  }

  forget(id: bigint): void {
    this.handlers.delete(id);
  }

  send(to: Address, datagram: Buffer): void {
    if (!this.closed) this.socket.send(datagram, to.port, to.host);
  }

  close(): void {
    this.closed = true;
    this.handlers.clear();
    // Lets a last goodbye go out.
    setImmediate(() => this.socket.close());
  }
}
