/** The HTTPS API as docs/api.md tells a backend to use it, with each call written down. */
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { nowMs } from "../client/clock.js";
import type { Address } from "../client/wire.js";
import type { Cluster } from "./cluster.js";
import type { Body, Call } from "./record.js";

const ATTEMPT_MS = 2000;
const GIVE_UP_MS = 120_000;

export const roomPath = (room: string): string => `/v1/rooms/${encodeURIComponent(room)}`;

export class Api {
  readonly calls: Call[] = [];
  private readonly agent: Agent;
  private readonly members: Address[];
  private turn = 0;

  constructor(
    cluster: Cluster,
    public token: string,
  ) {
    this.agent = new Agent({ keepAlive: true, ca: readFileSync(join(cluster.dir, "ca.pem")) });
    this.members = cluster.named("registry").map((name) => cluster.address(name, 2));
  }

  create(room: string, handoff = "barrier"): Promise<Call> {
    return this.recorded({ kind: "create", room }, "POST", "/v1/rooms", { room, handoff });
  }

  grant(room: string, participant: string, key: string = randomUUID()): Promise<Call> {
    return this.recorded({ kind: "grant", room, participant, key }, "PUT", `${roomPath(room)}/floor`, {
      speaker: participant,
    });
  }

  assign(room: string, cells: string[]): Promise<Call> {
    return this.recorded({ kind: "assign", room, cells }, "PUT", `${roomPath(room)}/cells`, { cells });
  }

  read(room: string): Promise<Call> {
    return this.recorded({ kind: "read", room }, "GET", roomPath(room));
  }

  find(room: string, participant: string): Promise<Call> {
    const path = `${roomPath(room)}/listeners/${encodeURIComponent(participant)}`;
    return this.recorded({ kind: "find", room, participant }, "GET", path);
  }

  /** A read that is not recorded, and must succeed. */
  get<T>(path: string): Promise<T> {
    return this.must("GET", path);
  }

  /** A call that is not recorded, and must succeed. */
  async must<T>(method: string, path: string, request?: object): Promise<T> {
    const { status, body } = await this.retried(method, path, randomUUID(), request);
    if (status !== 200) throw new Error(`${method} ${path}: ${status} ${JSON.stringify(body)}`);
    return body as T;
  }

  /** The status of a call that is not recorded. */
  async status(method: string, path: string, body?: object, key: string = randomUUID()): Promise<number> {
    return (await this.retried(method, path, key, body)).status;
  }

  private async recorded(
    what: Pick<Call, "kind" | "room"> & Partial<Call>,
    method: string,
    path: string,
    body?: object,
  ) {
    const call: Call = {
      key: randomUUID(),
      ...what,
      startMs: nowMs(),
      endMs: Number.MAX_VALUE,
      attempts: 0,
      status: 0,
      body: {},
    };
    this.calls.push(call);
    return Object.assign(call, await this.retried(method, path, call.key, body), { endMs: nowMs() });
  }

  private async retried(method: string, path: string, key: string, body?: object) {
    const deadline = nowMs() + GIVE_UP_MS;
    let attempts = 0;
    for (let member = this.turn++; nowMs() < deadline; member++) {
      attempts++;
      const answer = await this.attempt(member, method, path, key, body).catch(() => undefined);
      if (answer && answer.status !== 503) return { ...answer, attempts };
      await sleep(100);
    }
    return { status: 0, body: {}, attempts };
  }

  private attempt(member: number, method: string, path: string, key: string, body?: object) {
    const headers = {
      authorization: `Bearer ${this.token}`,
      ...(body && { "idempotency-key": key, "content-type": "application/json" }),
    };
    const options = {
      ...this.members[member % this.members.length],
      method,
      path,
      headers,
      agent: this.agent,
      signal: AbortSignal.timeout(ATTEMPT_MS),
    };
    return new Promise<{ status: number; body: Body }>((resolve, reject) => {
      request(options, (response) => {
        json(response).then((parsed) => resolve({ status: response.statusCode ?? 0, body: parsed as Body }), reject);
      })
        .on("error", reject)
        .end(body && JSON.stringify(body));
    });
  }
}
