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

export function run(...commands: string[]): void {
  assert.ok(HAS_OWN_NETWORK, "this would change the machine's own network");
  execFileSync("sh", ["-ec", commands.join("\n")]);
}

/** An empty network namespace, the words that run a command there, and a way to start a browser there. */
async function makeHandset(test: TestContext, studio: Studio) {
  const holder = spawn("unshare", ["--net", "sh", "-c", "echo && exec cat"]);
  test.after(() => holder.kill());
  await once(holder.stdout, "data");
  const enter = `nsenter --net=/proc/${holder.pid}/ns/net`;
  const launcher = join(studio.cluster.dir, "phone");
  await writeFile(launcher, `#!/bin/sh\nexec ${enter} "${chromiumPath()}" "$@"\n`, { mode: 0o755 });
  return { pid: holder.pid, enter, launch: (...flags: string[]) => launchFrom(launcher, studio.ben.file, flags) };
}

/** A browser that has no IPv4 address, and whose router leads to this address of the cluster's. */
export async function openIpv6Phone(test: TestContext, studio: Studio, clusterIp: string): Promise<Page> {
  const { pid, enter, launch } = await makeHandset(test, studio);
  run(
    ...["", enter].map((side) => `${side} sh -c 'echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad'`),
    `ip link add radio type veth peer name radio netns ${pid}`,
    "ip addr add 2001:db8:1::1/64 dev radio; ip link set radio up",
    `${enter} sh -ec 'ip addr add 2001:db8:1::2/64 dev radio; ip link set radio up; ip route add default via 2001:db8:1::1'`,
  );
  const browser = await launch(
    "--ignore-certificate-errors",
    `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE ${clusterIp}`,
    "--disable-features=WebRtcHideLocalIpsWithMdns,LocalNetworkAccessChecks",
  );
  test.after(() => browser.close());
  const page = await browser.newPage();
  // The probe is served on IPv4, so this process fetches it.
  await page.route(studio.probe.url, async (route) => route.fulfill({ response: await route.fetch() }));
  await page.goto(studio.probe.url);
  await page.unrouteAll();
  return page;
}

/**
 * A browser in a network namespace of its own, on Wi-Fi, with a mobile link in reserve. It has no loopback address, so
 * what it sends to 127.0.0.1 crosses one of those links to the cluster.
 */
export async function openPhone(test: TestContext, studio: Studio): Promise<{ page: Page; leaveWifi(): void }> {
  const { pid, enter, launch } = await makeHandset(test, studio);
  for (const [link, subnet] of Object.entries(SUBNETS)) {
    run(`ip link add ${link} type veth peer name ${link} netns ${pid}`, `ip addr add ${subnet}.1/24 dev ${link}`);
    for (const side of ["", enter]) {
      run(`${side} sh -c 'echo 1 >/proc/sys/net/ipv4/conf/${link}/route_localnet'`, `${side} ip link set ${link} up`);
    }
  }
  const use = (link: keyof typeof SUBNETS) => [
    `${enter} ip addr add ${SUBNETS[link]}.2/24 dev ${link}`,
    `${enter} ip route replace default via ${SUBNETS[link]}.1`,
  ];
  run(...use("wifi"));

  const browser = await launch();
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
