import { Line, type Status } from "./line.js";
import { RelayError } from "./relay-error.js";

/** One connection to one server, from the first attempt until it should be replaced. */
export class Link {
  status: Status | undefined;
  /** Resolves when this link needs a successor, with the cause. */
  readonly trouble: Promise<RelayError>;
  readonly fail: (error: RelayError) => void;
  /** Whether the audio goes on for now, from the standby or from the server itself. */
  stillPlays = false;
  /** What a listener hears. */
  stream: MediaStream | undefined;
  latencyMs: () => Promise<number | undefined> = async () => undefined;

  readonly #cleanups: (() => void)[] = [];
  #closed = false;

  constructor(private readonly onStatus: (link: Link) => void) {
    let fail!: (error: RelayError) => void;
    this.trouble = new Promise((resolve) => {
      fail = resolve;
    });
    this.fail = fail;
  }

  /** Opens this link's WebSocket. `ready` resolves with the first status. */
  openLine(url: URL, credential: string, onAudio?: (message: ArrayBuffer) => void) {
    let line!: Line;
    const ready = new Promise<void>((resolve) => {
      line = new Line(url, credential, {
        onAudio,
        onStatus: (status) => {
          this.#onStatus(status);
          resolve();
        },
        onEnded: (error) => {
          this.stillPlays = error.reason === "connection_lost" && this.status?.standby === true;
          this.fail(error);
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
    this.fail(new RelayError("closed"));
    for (const cleanup of this.#cleanups.splice(0)) cleanup();
  }

  #onStatus(status: Status): void {
    this.status = status;
    this.onStatus(this);
    if (status.move) {
      this.stillPlays = true;
      this.fail(new RelayError("asked_to_move"));
    }
  }
}
