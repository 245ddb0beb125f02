import { createSocket } from "node:dgram";
import { type Address, Malformed, Reader } from "./wire.js";

export type Handler = (type: number, datagram: Reader) => void;

/** One client's IPv4 socket. It hands each datagram to whoever expects its `u64`. */
export class Network {
  malformed = 0;
  sendErrors = 0;
  private closed = false;
  private readonly socket = createSocket("udp4");
  private readonly handlers = new Map<bigint, Handler>();

  constructor() {
    this.socket.on("error", () => this.sendErrors++);
    this.socket.on("message", (bytes) => {
      try {
        const datagram = new Reader(bytes);
        const type = datagram.u8();
        this.handlers.get(datagram.u64())?.(type, datagram);
      } catch (error) {
        if (!(error instanceof Malformed)) throw error;
        this.malformed++;
      }
    });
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
