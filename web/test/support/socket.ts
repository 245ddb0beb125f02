/** The server's end is the test's. SocketStandbyTest has the real one. */
export class Socket {
  static readonly OPEN = 1;
  static opened: Socket[] = [];
  readonly said: string[] = [];
  readonly madeMs = performance.now();
  closed = false;
  onopen: (() => void) | undefined;
  onclose: (() => void) | undefined;
  onmessage: ((event: { data: string | ArrayBuffer }) => void) | undefined;

  constructor(readonly url: string) {
    Socket.opened.push(this);
  }

  get readyState(): number {
    return this.closed ? 3 : Socket.OPEN;
  }

  send(text: string): void {
    this.said.push(text);
    if (text.includes("\n")) this.tell({ type: "answer", sdp: "", session: "s" });
  }

  close(): void {
    this.closed = true;
  }

  tell(message: object): void {
    this.onmessage?.({ data: JSON.stringify(message) });
  }

  accept(server: string, status: object = {}, withBeacon = true): this {
    this.onopen?.();
    if (this.url.endsWith("/play")) this.onopen = undefined; // or each call would make a peer connection
    const clock = { asked: String(performance.now()), heardMs: 0, sentMs: 0 };
    this.tell({ type: "status", server, machine: server, grant: 1, ready: true, ...clock, ...status });
    if (withBeacon) this.tell({ type: "beacon" });
    return this;
  }

  orders(): string[] {
    return this.said.filter((text) => text.startsWith("!"));
  }
}
