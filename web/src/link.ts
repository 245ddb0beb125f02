import { Line, type Status } from "./line.js";
import { RelayError } from "./relay-error.js";

/** One connection to one server, from the first attempt until it should be replaced. */
export class Link {
  status: Status | undefined;
  /** Resolves when this link needs a successor, with the cause. */
  readonly trouble: Promise<RelayError>;
  readonly fail: (error: RelayError) => void;
  /** Resolves when no more audio will come, which may be long after that. */
  readonly silent: Promise<void>;
  /** The newest, which stands in for this link's token for a few minutes. */
  receipt: string | undefined;
  /** Whether the audio goes on for now, from the standby or from the server itself. */
  stillPlays = false;
  /** Whether a WebRTC listener was given a second address, which it may or may not reach. */
  standbyOffered = false;
  /** What a listener hears. */
  stream: MediaStream | undefined;
  latencyMs: () => Promise<number | undefined> = async () => undefined;

  readonly #cleanups: (() => void)[] = [];
  #closed = false;
  #fallSilent = () => {};

  constructor(private readonly onStatus: (link: Link) => void) {
    let fail!: (error: RelayError) => void;
    this.trouble = new Promise((resolve) => {
      fail = resolve;
    });
    this.fail = fail;
    this.silent = new Promise((resolve) => {
      this.#fallSilent = resolve;
    });
  }

  /** Fails with nothing left that plays. */
  lose(error: RelayError): void {
    this.stillPlays = false;
    this.#fallSilent();
    this.fail(error);
  }

  /** Opens this link's WebSocket. `ready` resolves with the first status. */
  openLine(url: URL, credential: string) {
    let line!: Line;
    const ready = new Promise<void>((resolve) => {
      line = new Line(url, credential, {
        onStatus: (status) => {
          this.report(status);
          resolve();
        },
        onReceipt: (receipt) => {
          this.receipt = receipt;
        },
        onEnded: (error) => {
          // Behind a load balancer, the socket that follows a session may reach another node than the offer did.
          const owner = error.elsewhere && url.pathname.endsWith("/follow") && `${error.elsewhere}/v1/follow`;
          if (owner && owner !== url.href) return resolve(this.openLine(new URL(owner), credential).ready);
          this.stillPlays = error.reason === "connection_lost" && this.status?.standby === true;
          if (this.stillPlays) this.fail(error);
          else this.lose(error);
        },
      });
    });
    this.onClose(() => line.close());
    return { line, ready };
  }

  onClose(cleanup: () => void): void {
    if (this.#closed) cleanup();
    else this.#cleanups.push(cleanup);
  }

  close(): void {
    this.#closed = true;
    this.lose(new RelayError("closed"));
    for (const cleanup of this.#cleanups.splice(0)) cleanup();
  }

  report(status: Status): void {
    this.status = status;
    if (status.move) this.move();
    this.onStatus(this);
  }

  /** Asks for a successor, and plays on until that is there. */
  move(): void {
    this.stillPlays = true;
    this.fail(new RelayError("asked_to_move"));
  }
}
