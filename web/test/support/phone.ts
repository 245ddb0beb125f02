import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { TestContext } from "node:test";
import type { Page } from "playwright-core";
import { chromiumPath, launchFrom } from "./browser.js";
import type { Studio } from "./studio.js";

const SUBNETS = { wifi: "10.1.0", mobile: "10.2.0" };

/** Whether this process is in a network namespace that {@link runInOwnNetwork} made. */
export const HAS_OWN_NETWORK = process.env.STAGECAST_OWN_NETWORK === "1";

export async function runInOwnNetwork(testFile: string): Promise<string> {
  const command = [
    "sh",
    "-c",
    'ip link set lo up && exec "$@"',
    "sh",
    process.execPath,
    "--test-reporter=spec",
    testFile,
  ];
  const env = { ...process.env, PATH: `${process.env.PATH}:/usr/sbin`, STAGECAST_OWN_NETWORK: "1" };
  const child = spawn("unshare", ["--map-root-user", "--net", ...command], {
    env: { ...env, NODE_TEST_CONTEXT: undefined },
  });
  const output: string[] = [];
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => output.push(String(text)));
  const [status] = await once(child, "close");
  assert.equal(status, 0, output.join(""));
  return output.join("");
}

/**
 * A browser in a network namespace of its own, on Wi-Fi, with a mobile link in reserve. It has no loopback address, so
 * what it sends to 127.0.0.1 crosses one of those links to the cluster.
 */
export async function openPhone(test: TestContext, studio: Studio): Promise<{ page: Page; leaveWifi(): void }> {
  assert.ok(HAS_OWN_NETWORK, "this would change the machine's own network");
  const holder = spawn("unshare", ["--net", "sh", "-c", "echo && exec cat"]);
  test.after(() => holder.kill());
  await once(holder.stdout, "data");
  const enter = `nsenter --net=/proc/${holder.pid}/ns/net`;
  const run = (...commands: string[]) => execFileSync("sh", ["-ec", commands.join("\n")]);
  for (const [link, subnet] of Object.entries(SUBNETS)) {
    run(
      `ip link add ${link} type veth peer name ${link} netns ${holder.pid}`,
      `ip addr add ${subnet}.1/24 dev ${link}`,
    );
    for (const side of ["", enter]) {
      run(`${side} sh -c 'echo 1 >/proc/sys/net/ipv4/conf/${link}/route_localnet'`, `${side} ip link set ${link} up`);
    }
  }
  const use = (link: keyof typeof SUBNETS) => [
    `${enter} ip addr add ${SUBNETS[link]}.2/24 dev ${link}`,
    `${enter} ip route replace default via ${SUBNETS[link]}.1`,
  ];
  run(...use("wifi"));

  const launcher = join(studio.cluster.dir, "phone");
  await writeFile(launcher, `#!/bin/sh\nexec ${enter} "${chromiumPath()}" "$@"\n`, { mode: 0o755 });
  const browser = await launchFrom(launcher, studio.ben.file);
  const page = await studio.page(test, browser);
  test.after(async () => {
    run("ip link del wifi", "ip link del mobile");
    await browser.close();
  });
  return {
    page,
    leaveWifi: () => run(`${enter} ip addr flush dev wifi`, `${enter} ip link set wifi down`, ...use("mobile")),
  };
}
