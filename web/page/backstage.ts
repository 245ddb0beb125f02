import { RelayError } from "../src/index.js";
import { Servers } from "./servers.js";

/** Longer than the backend itself waits for the registry. */
const CALL_MS = 10_000;
const TAG_LENGTH = 6;
const TAG = new RegExp(` #[0-9a-z]{${TAG_LENGTH}}$`);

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
  /** The relay knows a participant by name alone, so each visit adds this to the name that was typed. */
  readonly #tag = Array.from({ length: TAG_LENGTH }, () => Math.floor(36 * Math.random()).toString(36)).join("");

  private constructor(
    private readonly invitation: string,
    private readonly servers: Servers,
    readonly exists: boolean,
  ) {}

  static async find(invitation: string): Promise<Backstage> {
    const servers = new Servers();
    const response = await call(`${await servers.find()}/demo`, {});
    return new Backstage(invitation, servers, response.ok);
  }

  /** A participant's name as they typed it. */
  nameOf(participant: string): string {
    return this.exists ? participant.replace(TAG, "") : participant;
  }

  async enter(name: string): Promise<Pass> {
    const server = await this.servers.find();
    const path = `tokens?name=${encodeURIComponent(`${name} #${this.#tag}`)}`;
    return { url: this.servers.urls, token: this.exists ? await post(server, path, this.invitation) : this.invitation };
  }

  /** Returns the grant's number, or 0 if the floor is for somebody else to give. */
  async takeFloor(pass: Pass): Promise<number> {
    return this.exists ? Number(await post(await this.servers.find(), "floor", pass.token)) : 0;
  }

  /** Does nothing if somebody else has the floor by then. The first try starts at once, since the page may be closing. */
  async release(pass: Pass, grant: number): Promise<void> {
    if (!this.exists || grant === 0) return;
    const at = (server: string) => post(server, `floor?release=${grant}`, pass.token);
    await at(this.servers.urls[0] ?? "")
      .catch(async (error) => error instanceof RelayError && at(await this.servers.find()))
      .catch(() => {});
  }
}

async function post(server: string, path: string, token: string): Promise<string> {
  const request = { method: "POST", headers: { Authorization: `Bearer ${token}` }, keepalive: true };
  const response = await call(`${server}/demo/${path}`, request);
  const body = await response.text();
  if (response.ok) return body;
  const reason = /^([a-z_]+): /.exec(body)?.[1];
  throw reason ? new RelayError(reason) : new Error(`That did not work: ${body.trim()}. Try again.`);
}

function call(url: string, request: RequestInit): Promise<Response> {
  const signal = AbortSignal.timeout(CALL_MS);
  return fetch(url, { ...request, signal }).catch(() => Promise.reject(new RelayError("unreachable")));
}
