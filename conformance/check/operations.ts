/** What an operator does during a show, and what clients may try: docs/cells.md, keys.md and limits.md. */
import { cp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { exportJWK, generateKeyPair, SignJWT } from "jose";
import { nowMs } from "../client/clock.js";
import type { Relay } from "../client/door.js";
import { Api, roomPath } from "./api.js";
import { fillPort, followEvents, pressLimits } from "./backend.js";
import { until } from "./cluster.js";
import {
  type Action,
  bridge,
  broker,
  directoryLeader,
  kill,
  type Plan,
  registryLeader,
  type Script,
  type Stage,
  type Target,
  voice,
  voiceAndBridge,
} from "./faults.js";
import { abandonJoins, barBeforehand, expectGuest, fallSilent, guest, guestName } from "./guests.js";
import type { Span } from "./record.js";

/** A node looks at its keys every 2 s. */
const KEYS_TAKEN_MS = 4000;
const DRAIN_MS = 4000;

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

async function expectIdle(stage: Stage, nodes: string[]): Promise<void> {
  const { nodes: all, slots } = await state(stage);
  const seats = all.filter(({ name, listeners }) => nodes.includes(name) && listeners > 0);
  stage.show.expect("work left after a drain", [...seats, ...slots.filter((slot) => nodes.includes(slot.broker))], []);
}

/** The deadline is known only as closely as the call's commit is. */
async function drain(stage: Stage, nodes: string[], path: string, whenEmpty?: (deadline: Span) => Promise<void>) {
  const startMs = nowMs() + DRAIN_MS;
  await stage.api.must("PUT", `${path}/drain`, { within_ms: DRAIN_MS });
  const endMs = nowMs() + DRAIN_MS;
  await sleep(DRAIN_MS + 2000);
  await expectIdle(stage, nodes);
  await whenEmpty?.({ startMs, endMs });
  await stage.api.must("DELETE", `${path}/drain`);
}

/** A drained node exits by itself. Started again, it waits to be undrained. */
const drainAndRestart: Action = async (stage, nodes) => {
  const { cluster, show } = stage;
  const [node = ""] = nodes;
  const exit = cluster.letLeave(node);
  const restart = async (deadline: Span) => {
    const { status, atMs = Number.MAX_VALUE } = exit;
    show.expect("a drained node's exit status", status, 0);
    const offMs = Math.max(deadline.startMs - atMs, atMs - deadline.endMs);
    show.expect(`an exit within a second of the deadline (${Math.round(offMs)} ms)`, offMs <= 1000, true);
    await cluster.start(nodes);
    await sleep(DRAIN_MS + 2000);
    await expectIdle(stage, nodes);
  };
  await drain(stage, nodes, `/v1/nodes/${node}`, restart);
};

/** In these three no node may exit. One that does is reported as having ended by itself. */
const drainCell: Action = (stage, nodes) => drain(stage, nodes, "/v1/cells/cell-1");
const drainNode: Action = (stage, nodes) => drain(stage, nodes, `/v1/nodes/${nodes[0]}`);
const undrainEarly: Action = async ({ api }, [node]) => {
  await api.must("PUT", `/v1/nodes/${node}/drain`, { within_ms: DRAIN_MS });
  await sleep(DRAIN_MS / 2);
  await api.must("DELETE", `/v1/nodes/${node}/drain`);
  await sleep(DRAIN_MS / 2 + 2000);
};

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

/** A key that signs for other services too. It stays in the set until the token key is replaced. */
const shareTokenKey: Action = async (stage) => {
  const { cluster, show, room } = stage;
  const [aud, iss] = ["stagecast", "the identity provider"];
  const { publicKey, privateKey } = await generateKeyPair("ES256");
  const file = join(cluster.dir, "jwks.json");
  const { keys } = JSON.parse(await readFile(file, "utf8"));
  await writeFile(file, JSON.stringify({ keys: [...keys, { ...(await exportJWK(publicKey)), kid: "sso", aud, iss }] }));
  await sleep(KEYS_TAKEN_MS);
  const cases: [claims: object, accepted: boolean][] = [
    [{ aud, iss }, true],
    [{ aud: ["shop", aud], iss }, true],
    [{ aud: "shop", iss }, false],
    [{ aud: "Stagecast", iss }, false],
    [{ aud, iss: "another provider" }, false],
    [{ aud }, false],
    [{ iss }, false],
  ];
  for (const [claims, accepted] of cases) {
    const sign = (more: object) =>
      new SignJWT({ ...claims, ...more })
        .setProtectedHeader({ alg: "ES256", kid: "sso" })
        .setExpirationTime("1h")
        .sign(privateKey);
    const what = `a shared key's token with ${JSON.stringify(claims)}`;
    const api = new Api(cluster, await sign({ sub: "backend", role: "admin" }));
    for (const _ of cluster.named("registry"))
      show.expect(`${what} at the API`, await api.status("GET", roomPath(room)), accepted ? 200 : 401);
    const name = guestName(stage);
    const token = await sign({ sub: name, role: "listener", room });
    await expectGuest(stage, `${what} at a voice server`, accepted ? "hears" : "BAD_TOKEN", { token }, name);
  }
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
    listener.strainMs = 5000;
    await sleep(1000);
    largest = Math.max(largest, await largestBundle(stage));
  }
  stage.show.expect("bundles of over three frames for one listener's sake", largest > 3, false);
  stage.show.removeListener(hearing, true);
};

/** A queue of 60 to 70 ms makes servers bundle, and leave nothing out. */
const complainTogether: Action = async (stage) => {
  const listeners = [...stage.show.listeners.values()];
  for (const listener of listeners) listener.strainMs = 70;
  await until("bundles of six frames", async () => (await largestBundle(stage)) === 6, 60_000);
  await stage.handOff();
  await sleep(2000);
  for (const listener of listeners) listener.strainMs = undefined;
};

const IN_ANY_ORDER: Plan[] = [
  { name: "drain and restart a voice server", target: voice, action: drainAndRestart, unheard: true },
  { name: "drain and restart a broker", target: broker, action: drainAndRestart, unheard: true },
  { name: "undrain a voice server in time", target: voice, action: undrainEarly, unheard: true },
  { name: "drain a voice server that is a bridge too", target: voiceAndBridge, action: drainNode, unheard: true },
  { name: "revoke a voice server", target: voice, action: revoke },
  { name: "revoke a broker", target: broker, action: revoke },
  { name: "revoke a bridge", target: bridge, action: revoke },
  { name: "revoke the registry's leader", target: registryLeader, action: revoke, unheard: true },
  { name: "revoke a directory's leader", target: directoryLeader, action: revoke, unheard: true },
  { name: "a listener falls silent", target: nobody, action: fallSilent, unheard: true },
  { name: "one listener reports a full network", target: nobody, action: complainAlone, unheard: true },
  { name: "press the API's limits", target: nobody, action: pressLimits, unheard: true },
  { name: "abandoned joins arrive late", target: nobody, action: abandonJoins, unheard: true },
  { name: "bar a participant beforehand", target: nobody, action: barBeforehand, unheard: true },
  { name: "share a token key with other services", target: nobody, action: shareTokenKey, unheard: true },
  { name: "follow events, and a webhook that fails once", target: nobody, action: followEvents, unheard: true },
  { name: "one host fills a port", target: voice, action: fillPort, unheard: true },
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
