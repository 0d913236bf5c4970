#!/usr/bin/env bash
# Usage: install_etcd.sh TOOLS_DIRECTORY
# Provides TOOLS_DIRECTORY/bin/etcd without root: from PATH, else Debian's package, else conda-forge's.
set -euo pipefail

mkdir -p "${1:?usage: install_etcd.sh TOOLS_DIRECTORY}/bin"
target="$(cd "$1" && pwd)/bin/etcd"

# The same range as in src/joulefed/supervisor/etcd/executable.py.
is_supported() {
    [[ "$("$1" --version 2>/dev/null)" =~ etcd\ Version:\ 3\.([467]\.|5\.([6-9]|[1-9][0-9])) ]]
}

link_from_path() {
    local executable
    executable=$(command -v etcd) && is_supported "$executable" && ln -s "$executable" "$target"
}

install_from_debian() (
    command -v apt-get >/dev/null && cd "$work_directory" || exit 1
    # A new machine has no package lists, and only root can update the system's.
    mkdir -p lists/partial cache
    private_lists=(-o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache")
    apt-get download etcd-server || {
        apt-get "${private_lists[@]}" update
        apt-get "${private_lists[@]}" download etcd-server
    } || exit 1
    dpkg -x etcd-server_*.deb debian && is_supported debian/usr/bin/etcd && mv debian/usr/bin/etcd "$target"
)

install_from_conda_forge() {
    local installer prefix="$work_directory/conda"
    installer=$(command -v micromamba || command -v mamba || command -v conda) &&
        "$installer" create --yes --prefix "$prefix" --override-channels --channel conda-forge 'etcd>=3.4.16,<3.8' &&
        is_supported "$prefix/bin/etcd" && cp "$prefix/bin/etcd" "$target"
}

is_supported "$target" && exit 0
rm -f "$target"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
if ! { link_from_path || install_from_debian || install_from_conda_forge; } >"$work_directory/log" 2>&1; then
    cat "$work_directory/log" >&2
    echo "error: etcd 3.4 to 3.7 is not on PATH, and neither apt-get nor micromamba could install it" >&2
    exit 1
fi
echo "Installed $target"
