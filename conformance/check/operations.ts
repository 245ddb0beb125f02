/** What an operator does during a show, and what clients may try: docs/cells.md, keys.md and limits.md. */
import { cp } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { nowMs } from "../client/clock.js";
import type { Relay } from "../client/door.js";
import { Api, roomPath } from "./api.js";
import { until } from "./cluster.js";
import {
  type Action,
  bridge,
  broker,
  CELLS,
  directoryLeader,
  kill,
  type Plan,
  registryLeader,
  type Script,
  type Stage,
  type Target,
  voice,
} from "./faults.js";
import { played } from "./record.js";
import type { Access } from "./show.js";

/** A node looks at its keys every 2 s. */
const KEYS_TAKEN_MS = 4000;
const DRAIN_MS = 4000;
const JOIN_MS = 10_000;

interface ClusterState {
  nodes: { name: string; health: string; listeners: number }[];
  slots: { broker: string }[];
}

const nobody: Target = () => [];
const state = ({ api }: Stage) => api.get<ClusterState>("/v1/cluster");

async function untilHealth(stage: Stage, names: string[], health: string): Promise<void> {
  const reached = async () =>
    (await state(stage)).nodes.every((node) => !names.includes(node.name) || node.health === health);
  await until(`${names} to be ${health}`, reached, 30_000);
}

async function guest({ show }: Stage, cell: string, access?: Access) {
  const hearing = await show.addListener(`guest-${show.record.listeners.length}`, "visitor", cell, access);
  const listener = show.listeners.get(hearing.name);
  if (!listener) throw new Error(`${hearing.name} is gone`);
  await until(`${hearing.name} to hear or be refused`, () => played(hearing).length > 0 || listener.ended, JOIN_MS);
  return { hearing, listener };
}

async function expectGuest(stage: Stage, what: string, documented: string, access?: Access): Promise<void> {
  const { hearing, listener } = await guest(stage, stage.random.pick(CELLS), access);
  stage.show.expect(what, listener.ended ?? "hears", documented);
  stage.show.removeListener(hearing, true);
}

const drain =
  (pathOf: (stage: Stage, nodes: string[]) => string, whenEmpty?: Action): Action =>
  async (stage, nodes) => {
    const path = `${pathOf(stage, nodes)}/drain`;
    await stage.api.must("PUT", path, { within_ms: DRAIN_MS });
    await sleep(DRAIN_MS + 2000);
    const { nodes: all, slots } = await state(stage);
    const seats = all.filter(({ name, listeners }) => nodes.includes(name) && listeners > 0);
    stage.show.expect(
      "work left after a drain",
      [...seats, ...slots.filter((slot) => nodes.includes(slot.broker))],
      [],
    );
    await whenEmpty?.(stage, nodes);
    await stage.api.must("DELETE", path);
  };

/** A drained node exits by itself. Started again, it waits to be undrained. */
const drainAndRestart: Action = async (stage, nodes) => {
  const statuses = nodes.map((node) => stage.cluster.letLeave(node));
  const restart: Action = async ({ cluster, show }) => {
    for (const status of statuses) show.expect("a drained node's exit status", status(), 0);
    await cluster.start(nodes);
  };
  await drain(() => `/v1/nodes/${nodes[0]}`, restart)(stage, nodes);
};
const drainCell = drain(() => "/v1/cells/cell-1");

/** The revoked node gets its new identity last, so that it goes on with the old one meanwhile. */
const revoke: Action = async (stage, nodes) => {
  const { cluster } = stage;
  const office = join(cluster.dir, "office");
  for (const path of ["cluster.toml", "jwks.json", "ca.pem", "relay.url", "keys", "secrets"])
    await cp(join(cluster.dir, path), join(office, path), { recursive: true });
  const deliver = (path: string) => cp(join(office, path), join(cluster.dir, path), { recursive: true });
  for (const node of nodes) await cluster.keys(["revoke", node], office);
  await deliver(join("secrets", "cluster.history"));
  for (const { name } of cluster.nodes) if (!nodes.includes(name)) await deliver(join("keys", name));
  await untilHealth(stage, nodes, "down");
  await stage.handOff();
  for (const node of nodes) await deliver(join("keys", node));
  await untilHealth(stage, nodes, "up");
};

function clusterKeySteps(): Plan[] {
  let old: Relay | undefined;
  return ["add", "use", "retire"].map((step) => ({
    name: `replace the cluster key: ${step}`,
    target: nobody,
    unheard: true,
    action: async (stage) => {
      const relay = old ?? stage.cluster.relay;
      old = relay;
      await stage.cluster.keys(["rotate-cluster", step]);
      await sleep(KEYS_TAKEN_MS);
      stage.show.expect(`a new URL after ${step}`, !stage.cluster.relay.key.equals(relay.key), step !== "add");
      await expectGuest(stage, `the URL of the day after ${step}`, "hears");
      await expectGuest(stage, `the old URL after ${step}`, "hears", { relay });
    },
  }));
}

const replaceTokenKey: Action = async (stage) => {
  const { api, cluster, show, room } = stage;
  const oldApi = new Api(cluster, api.token);
  const oldToken = await cluster.token("late", "listener", room);
  await cluster.keys(["rotate-token"]);
  await sleep(KEYS_TAKEN_MS);
  show.expect("the old token key, until retired", await oldApi.status("GET", roomPath(room)), 200);
  api.token = await cluster.token("backend", "admin");
  await cluster.keys(["retire-tokens"]);
  await sleep(KEYS_TAKEN_MS);
  for (const _ of cluster.named("registry"))
    show.expect("a retired token key at the API", await oldApi.status("GET", roomPath(room)), 401);
  await expectGuest(stage, "a retired token key at a voice server", "BAD_TOKEN", { token: oldToken });
  await expectGuest(stage, "the new token key", "hears");
};

const fallSilent: Action = async (stage) => {
  const { hearing, listener } = await guest(stage, "cell-1");
  await sleep(1000);
  listener.fallSilent();
  hearing.endMs = nowMs();
  await sleep(12_000);
  listener.close(false);
};

const pressLimits: Action = async ({ api, show, room }) => {
  const listeners = `${roomPath(room)}/listeners`;
  const calls: [string, number, ...Parameters<Api["status"]>][] = [
    ["a name of 128 bytes", 201, "POST", "/v1/rooms", { room: "é".repeat(64) }],
    ["a name of 129 bytes", 400, "POST", "/v1/rooms", { room: `${"é".repeat(64)}x` }],
    ["a key of 128 characters", 201, "POST", "/v1/rooms", { room: "long key" }, "k".repeat(128)],
    ["a key of 129 characters", 400, "POST", "/v1/rooms", { room: "longer key" }, "k".repeat(129)],
    ["a key for another request", 422, "POST", "/v1/rooms", { room: "other" }, "k".repeat(128)],
    ["a page of 1,001 rooms", 400, "GET", "/v1/rooms?limit=1001"],
    ["a page of 201 listeners", 400, "GET", `${listeners}?limit=201`],
    ["a cell's name of 41 characters", 400, "PUT", `/v1/cells/${"c".repeat(41)}`, {}],
    ["a weight over a million", 400, "PUT", "/v1/cells/cell-1", { weight: 1_000_001 }],
    ["a drain over 24 hours", 400, "PUT", "/v1/cells/cell-1/drain", { within_ms: 86_400_001 }],
  ];
  for (const [what, documented, ...call] of calls) show.expect(what, await api.status(...call), documented);
};

async function largestBundle({ cluster }: Stage): Promise<number> {
  const sizes = await Promise.all(cluster.named("voice").map((name) => cluster.values(name, "frames_per_datagram")));
  return Math.max(...sizes.flat());
}

/** Its reports are as bad as can be, and must not slow the others' audio. */
const complainAlone: Action = async (stage) => {
  const { hearing, listener } = await guest(stage, "cell-1");
  let largest = 0;
  for (let second = 1; second <= 12; second++) {
    listener.strain = { queuedMs: 5000, missed: second * 1_000_000 };
    await sleep(1000);
    largest = Math.max(largest, await largestBundle(stage));
  }
  stage.show.expect("bundles of over three frames for one listener's sake", largest > 3, false);
  stage.show.removeListener(hearing, true);
};

/** A queue of 60 to 120 ms makes servers bundle, and leave nothing out. */
const complainTogether: Action = async (stage) => {
  const listeners = [...stage.show.listeners.values()];
  for (const listener of listeners) listener.strain = { queuedMs: 100, missed: 0 };
  await until("bundles of six frames", async () => (await largestBundle(stage)) === 6, 60_000);
  await stage.handOff();
  await sleep(2000);
  for (const listener of listeners) listener.strain = undefined;
};

const IN_ANY_ORDER: Plan[] = [
  { name: "drain and restart a voice server", target: voice, action: drainAndRestart, unheard: true },
  { name: "drain and restart a broker", target: broker, action: drainAndRestart, unheard: true },
  { name: "revoke a voice server", target: voice, action: revoke },
  { name: "revoke a broker", target: broker, action: revoke },
  { name: "revoke a bridge", target: bridge, action: revoke },
  { name: "revoke the registry's leader", target: registryLeader, action: revoke, unheard: true },
  { name: "revoke a directory's leader", target: directoryLeader, action: revoke, unheard: true },
  { name: "a listener falls silent", target: nobody, action: fallSilent, unheard: true },
  { name: "one listener reports a full network", target: nobody, action: complainAlone, unheard: true },
  { name: "press the API's limits", target: nobody, action: pressLimits, unheard: true },
];

/** The order of the rest matters: those who joined under a retired key are owed one failover, and no fresh join. */
export const OPERATIONS: Script = {
  handoff: "barrier",
  plans: (random) => [
    ...random.shuffled(IN_ANY_ORDER),
    ...clusterKeySteps(),
    { name: "kill a voice server under the new key", target: voice, action: kill },
    { name: "kill a broker under the new key", target: broker, action: kill },
    {
      name: "drain a cell",
      target: ({ cluster }) => cluster.named("voice", "cell-1"),
      action: drainCell,
      unheard: true,
    },
    { name: "replace the token key", target: nobody, action: replaceTokenKey, unheard: true },
    { name: "all report a full network, over a hand-off", target: nobody, action: complainTogether, unheard: true },
  ],
};
