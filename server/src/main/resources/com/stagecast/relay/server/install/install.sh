#!/bin/sh
# Run as root on a host that has its files in /var/lib/stagecast and a release in /opt/stagecast.
set -eu
host=${1:?usage: install.sh HOST}
home=/var/lib/stagecast

PATH=$PATH:/sbin ldconfig -p | grep -q 'libssl\.so\.3 ' || {
  echo "install.sh: WebRTC needs OpenSSL 3. Install libssl3 (Debian, Ubuntu) or openssl-libs (Red Hat, Amazon Linux)" >&2
  exit 1
}
PATH=$PATH:/sbin ldconfig -p | grep -q 'libopus\.so\.0 ' || {
  echo "install.sh: mixing needs libopus. Install libopus0 (Debian, Ubuntu) or opus (Red Hat, Amazon Linux)" >&2
  exit 1
}

id stagecast >/dev/null 2>&1 || useradd --system --home-dir "$home" --shell /usr/sbin/nologin stagecast
# Nodes may read their keys and write their data, but not change what root runs from here.
chown root:root "$home"
chown -R root:root "$home/install"
mkdir -p "$home/data"
chown -R stagecast: "$home/keys" "$home/data"
chmod 700 "$home/data"

printf 'net.core.rmem_max = 4194304\nnet.core.wmem_max = 4194304\n' >/etc/sysctl.d/60-stagecast.conf
sysctl -q -p /etc/sysctl.d/60-stagecast.conf

install -d -o stagecast /var/cache/stagecast
# Without the caller's JAVA_HOME, which the units will not have. Nodes can do without a cache.
(cd / && runuser -u stagecast -- env -u JAVA_HOME STAGECAST_CACHE=/var/cache/stagecast /opt/stagecast/stagecast prepare) || true

cp "$home/install/stagecast@.service" "$home/install/$host/stagecast.target" /etc/systemd/system/
systemctl daemon-reload
systemctl enable stagecast.target
systemctl start stagecast.target
