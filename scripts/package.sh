#!/usr/bin/env bash
# Builds the static Linux binary, the Debian package and the OCI image of this checkout. The same commit gives the same bytes.
# Needs Go, git, dpkg-deb and umoci, but neither root nor a container engine. GOARCH selects amd64 or arm64.
set -euo pipefail
shopt -s inherit_errexit
umask 022

if (($# != 1)) || [[ $1 == -* ]]; then
  echo "usage: $0 OUTPUT_DIRECTORY" >&2
  exit 2
fi
output_directory=$(realpath -m "$1")
cd "$(dirname "$0")/.."

architecture=$(go env GOARCH)
if [[ $architecture != @(amd64|arm64) ]]; then
  echo "GOARCH is $architecture, expected amd64 or arm64" >&2
  exit 2
fi
SOURCE_DATE_EPOCH=$(git log -1 --format=%ct)
export SOURCE_DATE_EPOCH
# The commit time orders the versions, because a release has only a commit hash as its name.
version=0.$(date -u -d "@$SOURCE_DATE_EPOCH" +%Y%m%d%H%M%S).$(git rev-parse --short=7 HEAD)
if [[ -n $(git status --porcelain) ]]; then
  version+=.dirty
fi
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
artifact_directory=$staging_directory/artifacts
binary=$artifact_directory/leasekv

build_binary() {
  CGO_ENABLED=0 GOOS=linux go build -trimpath -o "$binary" ./cmd/leasekv
}

build_debian_package() {
  local root=$staging_directory/debian
  install -D "$binary" "$root/usr/bin/leasekv"
  install -D -m 644 deploy/leasekv.service "$root/lib/systemd/system/leasekv.service"
  sed -i 's|/usr/local/bin/|/usr/bin/|' "$root/lib/systemd/system/leasekv.service"
  install -D -m 644 deploy/debian/sysusers.conf "$root/usr/lib/sysusers.d/leasekv.conf"
  install -D -m 644 deploy/debian/sysctl.conf "$root/usr/lib/sysctl.d/60-leasekv.conf"
  install -D -m 644 deploy/debian/modules-load.conf "$root/usr/lib/modules-load.d/leasekv.conf"
  install -d "$root/etc/leasekv"
  install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm,postrm}
  sed -e "s/@VERSION@/$version/" -e "s/@ARCHITECTURE@/$architecture/" -e "s/@INSTALLED_SIZE@/$(($(stat -c %s "$binary") / 1024))/" \
    deploy/debian/control >"$root/DEBIAN/control"
  dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$artifact_directory/leasekv.deb" >/dev/null
}

build_image() {
  local root=$staging_directory/root layout=$staging_directory/layout layer=$staging_directory/layer.tar
  local image=$layout:leasekv:$version user_id=65532 created_at
  local -a tar_flags=(--sort=name --numeric-owner "--mtime=@$SOURCE_DATE_EPOCH")
  created_at=$(date -u -d "@$SOURCE_DATE_EPOCH" +%FT%TZ)
  install -D "$binary" "$root/leasekv"
  install -d "$root"/{etc/leasekv,run,var/lib}
  install -d -m 700 "$root"/{run,var/lib}/leasekv
  tar "${tar_flags[@]}" -C "$root" -cf "$layer" --owner=0 --group=0 --no-recursion leasekv etc etc/leasekv run var var/lib
  tar "${tar_flags[@]}" -C "$root" -rf "$layer" --owner=$user_id --group=$user_id run/leasekv var/lib/leasekv

  umoci init --layout "$layout"
  umoci new --image "$image"
  umoci raw add-layer --image "$image" --history.created "$created_at" "$layer"
  umoci config --image "$image" --no-history --created "$created_at" --os linux --architecture "$architecture" \
    --config.user $user_id:$user_id --config.workingdir /etc/leasekv --config.entrypoint /leasekv --config.env LEASEKV_LOG_FORMAT=json \
    --config.exposedports={7000/tcp,7500/tcp,8000/tcp,9000/tcp,9000/udp} --config.label "org.opencontainers.image.version=$version"
  umoci gc --layout "$layout"
  tar "${tar_flags[@]}" -C "$layout" -cf "$artifact_directory/leasekv.oci.tar" --owner=0 --group=0 --mode=a+rX blobs index.json oci-layout
}

build_binary
build_debian_package
build_image
mkdir -p "$output_directory"
mv "$artifact_directory"/* "$output_directory"
echo "leasekv $version for $architecture:"
cd "$output_directory"
sha256sum leasekv leasekv.deb leasekv.oci.tar | tee SHA256SUMS
