import { RelayError } from "../src/index.js";
import { tagged, untagged } from "./identity.js";
import { Servers } from "./servers.js";

/** Longer than the backend itself waits for the registry. */
const CALL_MS = 10_000;
const AGAIN_AFTER_MS = 1000;

/** What the page needs to enter a room. */
export interface Pass {
  url: string[];
  token: string;
}

/**
 * The stand-in for an application's backend that `stagecast up` runs. On any other cluster there is none: the link's
 * token is then used as it is, and the floor must be granted through the API.
 */
export class Backstage {
  /** Turns go one after another, or the release of one could end the next. */
  #taking = Promise.resolve(0);
  /** The last release, which is tried until it is answered or the floor is wanted again. */
  #release = { done: Promise.resolve(), outdated: new AbortController() };

  private constructor(
    private readonly invitation: string,
    private readonly servers: Servers,
    readonly exists: boolean,
  ) {}

  static async find(invitation: string): Promise<Backstage> {
    const servers = new Servers();
    const response = await call(`${await servers.find()}/demo`, {});
    if (response.status === 429 || response.status >= 500) throw new RelayError("unreachable");
    return new Backstage(invitation, servers, response.ok);
  }

  /** A participant's name as they typed it. */
  nameOf(participant: string): string {
    return this.exists ? untagged(participant) : participant;
  }

  async enter(name: string): Promise<Pass> {
    const server = await this.servers.find();
    const path = `tokens?name=${encodeURIComponent(tagged(name))}`;
    return { url: this.servers.urls, token: this.exists ? await post(server, path, this.invitation) : this.invitation };
  }

  /**
   * Returns the grant's number, or 0 if the floor is for somebody else to give. A request that got no answer may still be
   * granted, so it is repeated until it gets one or is called off.
   */
  async takeFloor(pass: Pass, calledOff: AbortSignal): Promise<number> {
    if (!this.exists) return 0;
    const take = () => this.#take(pass, calledOff);
    this.#taking = this.#taking.then(take, take);
    return this.#taking;
  }

  async #take(pass: Pass, calledOff: AbortSignal): Promise<number> {
    this.#release.outdated.abort();
    await this.#release.done;
    let grant = 0;
    try {
      grant = Number(await this.#insist(`floor?turn=${crypto.randomUUID()}`, pass, calledOff));
      return grant;
    } finally {
      if (calledOff.aborted) this.release(pass, grant);
    }
  }

  /** Does nothing if somebody else has the floor by then. A grant of 0 stands for whichever is ours. */
  release(pass: Pass, grant: number): void {
    if (!this.exists) return;
    this.#release.outdated.abort();
    const outdated = new AbortController();
    const answered = this.#insist(`floor?release=${grant}`, pass, outdated.signal, this.servers.urls[0]);
    this.#release = { done: Promise.allSettled([this.#release.done, answered]).then(() => {}), outdated };
  }

  /** With a server to begin at, the first try starts at once, as it must if the page is closing. */
  async #insist(path: string, pass: Pass, calledOff: AbortSignal, first?: string): Promise<string> {
    for (let known = first; ; known = undefined) {
      try {
        const server = known ?? (await this.servers.find());
        calledOff.throwIfAborted();
        return await post(server, path, pass.token);
      } catch (error) {
        const isFinal = !(error instanceof RelayError) || error.isFinal || error.reason === "stage_on_air";
        if (isFinal || calledOff.aborted) throw error;
      }
      if (!known) await new Promise((resolve) => setTimeout(resolve, AGAIN_AFTER_MS));
    }
  }
}

async function post(server: string, path: string, token: string): Promise<string> {
  const request = { method: "POST", headers: { Authorization: `Bearer ${token}` }, keepalive: true };
  const response = await call(`${server}/demo/${path}`, request);
  const body = await response.text();
  if (response.ok) return body;
  const reason = /^([a-z_]+): /.exec(body)?.[1];
  if (!reason && [502, 504].includes(response.status)) throw new RelayError("unreachable");
  throw reason ? new RelayError(reason) : new Error(`That did not work: ${body.trim()}. Try again.`);
}

function call(url: string, request: RequestInit): Promise<Response> {
  const signal = AbortSignal.timeout(CALL_MS);
  return fetch(url, { ...request, signal }).catch(() => Promise.reject(new RelayError("unreachable")));
}
