import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import type { TestContext } from "node:test";

/** Passes TCP on to a port of this machine, until it is cut or the test ends. */
export class TcpProxy {
  readonly #sockets: Socket[] = [];
  readonly #server = createServer((near) => this.#onConnection(near));
  #isCut = false;

  private constructor(
    private readonly port: number,
    private readonly roundTripMs: number,
  ) {}

  /** With a round trip, each connection first waits for two, as for the handshakes of TCP and TLS. */
  static async open(test: TestContext, port: number, roundTripMs = 0): Promise<TcpProxy> {
    const proxy = new TcpProxy(port, roundTripMs);
    await once(proxy.#server.listen(0, "127.0.0.1"), "listening");
    test.after(() => {
      proxy.cut();
      proxy.#server.close();
    });
    return proxy;
  }

  get url(): string {
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  cut(): void {
    this.#isCut = true;
    for (const socket of this.#sockets.splice(0)) socket.destroy();
  }

  mend(): void {
    this.#isCut = false;
  }

  #onConnection(near: Socket): void {
    if (this.#isCut) {
      near.destroy();
      return;
    }
    const far = connect(this.port, "127.0.0.1");
    near.on("error", () => far.destroy());
    far.on("error", () => near.destroy());
    setTimeout(() => this.#pass(near, far), 2 * this.roundTripMs);
    this.#pass(far, near);
    this.#sockets.push(near, far);
  }

  #pass(from: Socket, to: Socket): void {
    to.setNoDelay();
    from.on("data", (bytes) => setTimeout(() => to.write(bytes), this.roundTripMs / 2));
    from.on("end", () => setTimeout(() => to.end(), this.roundTripMs / 2));
  }
}
