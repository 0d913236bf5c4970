#!/usr/bin/env bash
# Usage: install_mosquitto.sh TOOLS_DIRECTORY
# Provides TOOLS_DIRECTORY/bin/mosquitto for the tests, without root: from PATH, else Debian's packages, else
# conda-forge's.
set -euo pipefail

mkdir -p "${1:?usage: install_mosquitto.sh TOOLS_DIRECTORY}/bin"
target="$(cd "$1" && pwd)/bin/mosquitto"
prefix="$(cd "$1" && pwd)/mosquitto"

is_supported() {
    [[ "$("$1" --help 2>/dev/null)" =~ mosquitto\ version\ 2\. ]]
}

# A link would not do: another checkout's wrapper finds its program from the path by which it was called.
wrap_from_path() {
    local executable
    executable=$(PATH="$PATH:/usr/sbin" command -v mosquitto) && [[ $executable == /* ]] || return 1
    printf '#!/usr/bin/env bash\nexec %q "$@"\n' "$executable" >"$target"
    chmod +x "$target" && is_supported "$target" || { rm -f "$target" && false; }
}

install_from_debian() (
    command -v apt-get >/dev/null && cd "$work_directory" || exit 1
    # A new machine has no package lists, and only root can update the system's.
    mkdir -p lists/partial cache
    apt_get=(apt-get -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache")
    "${apt_get[@]}" update
    # The broker is dynamically linked, so the libraries that the machine lacks are unpacked beside it.
    "${apt_get[@]}" install --simulate --no-install-recommends mosquitto | awk '/^Inst/ { print $2 }' |
        xargs "${apt_get[@]}" download || exit 1
    for package in ./*.deb; do dpkg -x "$package" "$prefix" || exit 1; done
    cat >"$target" <<'WRAPPER'
#!/bin/sh
prefix="$(dirname "$0")/../mosquitto"
libraries=$(printf '%s:' "$prefix"/usr/lib/*-linux-* "$prefix"/lib/*-linux-*)
LD_LIBRARY_PATH="${libraries%:}" exec "$prefix/usr/sbin/mosquitto" "$@"
WRAPPER
    chmod +x "$target" && is_supported "$target"
)

install_from_conda_forge() {
    local installer
    rm -rf "$target" "$prefix"
    installer=$(command -v micromamba || command -v mamba || command -v conda) &&
        "$installer" create --yes --prefix "$prefix" --override-channels --channel conda-forge mosquitto &&
        ln -s "$(find "$prefix"/*bin -name mosquitto -print -quit)" "$target" && is_supported "$target"
}

is_supported "$target" && exit 0
rm -rf "$target" "$prefix"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
if ! { wrap_from_path || install_from_debian || install_from_conda_forge; } >"$work_directory/log" 2>&1; then
    cat "$work_directory/log" >&2
    echo "error: Mosquitto 2 is not on PATH, and neither apt-get nor micromamba could install it" >&2
    exit 1
fi
echo "Installed $target"
