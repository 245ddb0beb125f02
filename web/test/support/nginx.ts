import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, writeFile } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { eventually } from "./cluster.js";

/** Runs nginx on loopback until the test ends, and returns its URL. Each prefix leads to a node's URL. */
export async function reverseProxy(test: TestContext, dir: string, routes: Record<string, string>): Promise<string> {
  const home = await mkdtemp(join(dir, "nginx-"));
  const port = await freePort();
  const scratch = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((kind) => `${kind}_temp_path ${home};`);
  const locations = Object.entries(routes).map(([prefix, to]) => `location ${prefix} { proxy_pass ${to}; }`);
  const config = `daemon off; master_process off; pid ${home}/pid; events {}
    http {
      access_log off; ${scratch.join(" ")}
      map $http_upgrade $hop { default upgrade; "" close; }
      proxy_http_version 1.1; proxy_redirect off;
      proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $hop;
      server { listen 127.0.0.1:${port}; location = / { return 204; } ${locations.join(" ")} }
    }`;
  await writeFile(join(home, "nginx.conf"), config);
  const env = { PATH: `${process.env.PATH}:/usr/sbin` };
  const nginx = spawn("nginx", ["-e", join(home, "log"), "-c", join(home, "nginx.conf")], { env, stdio: "inherit" });
  test.after(() => nginx.kill("SIGKILL"));
  await once(nginx, "spawn");
  const url = `http://127.0.0.1:${port}`;
  await eventually("nginx", () => fetch(url).catch(() => undefined));
  return url;
}

async function freePort(): Promise<number> {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return port;
}
