#!/bin/sh
# Installs the Debian packages in tools/packages.txt that are missing.
set -eu

is_installed() {
  case $(dpkg-query --show --showformat '${db:Status-Status}' "$1" 2> /dev/null) in
    installed*) return 0 ;;
    *) return 1 ;;
  esac
}

missing=
while read -r package; do
  is_installed "$package" || missing="$missing $package"
done < "$(dirname "$0")/packages.txt"
[ -n "$missing" ] || exit 0

new_servers=
for package in etcd-server prometheus; do
  is_installed $package || new_servers="$new_servers $package"
done

run_as_root() {
  if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

echo "Installing:$missing"
run_as_root apt-get update --quiet
# $missing is a list of words.
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --quiet \
  --no-install-recommends --option DPkg::Lock::Timeout=300 $missing

# These packages start a server without authentication and enable it at boot. Cleat runs its own.
for package in $new_servers; do
  service=${package%-server}
  run_as_root update-rc.d "$service" disable
  if [ -d /run/systemd/system ]; then
    run_as_root systemctl disable --now "$service.service"
  else
    run_as_root invoke-rc.d "$service" stop
  fi
done

# This package creates and starts a server too. The tests run their own.
case "$missing " in
  *" postgresql-15 "*)
    if [ -d /etc/postgresql/15/main ]; then
      echo manual | run_as_root tee /etc/postgresql/15/main/start.conf > /dev/null
      # Status 2 means that it was not running.
      run_as_root pg_ctlcluster 15 main stop || [ $? = 2 ]
    fi
    ;;
esac
