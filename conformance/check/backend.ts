/** What a backend does over HTTP, and a host that hogs a port: docs/api.md and limits.md. */
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { createServer, get, type IncomingHttpHeaders } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { Worker } from "node:worker_threads";
import { type Api, roomPath } from "./api.js";
import { until } from "./cluster.js";
import type { Action } from "./faults.js";

interface EventPage {
  events: { id: number }[];
  next: number;
  missed: boolean;
}

interface Post {
  headers: IncomingHttpHeaders;
  body: string;
}

export const pressLimits: Action = async ({ api, show, room }) => {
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

function isGenuine(secret: string, { headers, body }: Post): boolean {
  const key = Buffer.from(secret.replace("whsec_", ""), "base64");
  const signed = `${headers["webhook-id"]}.${headers["webhook-timestamp"]}.${body}`;
  const signature = `v1,${createHmac("sha256", key).update(signed).digest("base64")}`;
  return String(headers["webhook-signature"]).split(" ").includes(signature);
}

/** The writer's rooms make the events. The receiver refuses its first post, and must get that one again. */
export const followEvents: Action = async ({ api, show }) => {
  const foreign = await api.get<EventPage>(`/v1/events?after=${2 ** 40}`);
  show.expect("an event id from another cluster is missed", foreign.missed, true);

  const posts: Post[] = [];
  const receiver = createServer(async (request, response) => {
    const body = await text(request).catch(() => undefined);
    if (body !== undefined) response.writeHead(posts.push({ headers: request.headers, body }) === 1 ? 500 : 204).end();
  });
  await once(receiver.listen(0, "127.0.0.1"), "listening");
  await api.must("PUT", "/v1/webhooks/check", { url: `http://127.0.0.1:${(receiver.address() as AddressInfo).port}/` });
  await until("ten posts", () => posts.length >= 10, 30_000);
  const { webhooks } = await api.get<{ webhooks: { secret: string }[] }>("/v1/webhooks");
  await api.must("DELETE", "/v1/webhooks/check");
  receiver.close();

  const forged = posts.filter((post) => !isGenuine(webhooks[0]?.secret ?? "", post));
  show.expect("posts without their signature", forged.length, 0);
  const [refused = [], ...taken] = posts.map(({ body }) => (JSON.parse(body) as EventPage).events.map(({ id }) => id));
  const ids = [...new Set(taken.flat())];
  const page = await api.get<EventPage>(`/v1/events?after=${(refused[0] ?? 1) - 1}&limit=${ids.length}`);
  show.expect(
    "the events that a webhook took",
    ids,
    page.events.map(({ id }) => id),
  );
};

/** One address opens more idle connections than the node's metrics port holds. Another must still get in. */
export const fillPort: Action = async ({ cluster, show }, [node = ""]) => {
  const address = { host: "127.0.0.1", port: cluster.port(node) + 1 };
  const hog = new Worker(new URL("./hog.js", import.meta.url), { workerData: address });
  await once(hog, "message");
  const status = await new Promise((resolve) => {
    get({ ...address, path: "/livez", agent: false }, (response) => resolve(response.resume().statusCode)).on(
      "error",
      (error) => resolve(error.message),
    );
  });
  show.expect("a newcomer at a full port", status, 200);
  await hog.terminate();
};
